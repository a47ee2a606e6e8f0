PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)
export OPENBLAS_NUM_THREADS := 1
# The tests start hundreds of processes, each of which would otherwise compile the modules that it imports.
unexport PYTHONDONTWRITEBYTECODE

NATIVE_SOURCES := $(shell find src -name '*.[ch]')
INSTALL := .venv/bin/python -m pip install --quiet --constraint requirements.lock
# One extra worker uses the time in which the others wait. tests/conftest.py defines the groups.
PYTEST := OMP_NUM_THREADS=1 pytest --numprocesses $$(($$(env -u OMP_NUM_THREADS nproc) + 1)) --maxprocesses 6 --dist loadgroup --no-loadscope-reorder

.PHONY: install demo lint test-tools test test-minimum-versions lock

install: .venv/installed
	@scripts/install-etcd.sh

demo: .venv/installed
	-@scripts/install-etcd.sh
	volary demo

lint: .venv/installed-for-tests
	ruff check .
	ruff format --check .
	lint-imports --no-cache
	mypy

test-tools:
	@scripts/install-etcd.sh
	@scripts/install-chromium.sh

test:
	@$(MAKE) --no-print-directory --jobs 2 lint test-tools
	$(PYTEST)

# The same tests, in a second environment that has each dependency at the minimum version in pyproject.toml.
test-minimum-versions: export PATH := $(CURDIR)/.tools/minimum/bin:$(PATH)
test-minimum-versions: test-tools
	rm -rf .tools/minimum
	$(PYTHON) -m venv .tools/minimum
	python scripts/list-minimum-versions.py > .tools/minimum/requirements.txt
	python -m pip install --quiet --requirement .tools/minimum/requirements.txt --editable '.[dev,torch]'
	$(PYTEST)

lock: .venv/installed-for-tests
	.venv/bin/python -m pip freeze --exclude-editable | sed 's/+cpu$$//' > requirements.lock

.venv/bin/python:
	$(PYTHON) -m venv .venv

.venv/installed .venv/installed-for-tests: pyproject.toml requirements.lock $(NATIVE_SOURCES) | .venv/bin/python

.venv/installed:
	$(INSTALL) --editable .
	touch $@

.venv/installed-for-tests:
	$(INSTALL) --no-compile --editable '.[dev,torch]'
	touch $@ .venv/installed
