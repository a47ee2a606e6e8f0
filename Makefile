PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)
export OPENBLAS_NUM_THREADS := 1

NATIVE_SOURCES := $(shell find src -name '*.[ch]')
INSTALL := .venv/bin/python -m pip install --quiet --constraint requirements.lock
# One extra worker uses the time in which the others wait. A file stays at one worker, so its fixtures are built once.
PYTEST := pytest --numprocesses $$(($$(nproc) + 1)) --maxprocesses 6 --dist loadfile --no-loadscope-reorder

.PHONY: install demo lint test test-minimum-versions lock

install: .venv/installed
	@scripts/install-etcd.sh

demo: .venv/installed
	-@scripts/install-etcd.sh
	volary demo

lint: .venv/installed-for-tests
	ruff check .
	ruff format --check .
	mypy

test: install lint
	@scripts/install-chromium.sh
	$(PYTEST)

# The same tests, in a second environment that has each dependency at the minimum version in pyproject.toml.
test-minimum-versions: export PATH := $(CURDIR)/.tools/minimum/bin:$(PATH)
test-minimum-versions:
	@scripts/install-etcd.sh
	@scripts/install-chromium.sh
	rm -rf .tools/minimum
	$(PYTHON) -m venv .tools/minimum
	python scripts/list-minimum-versions.py > .tools/minimum/requirements.txt
	python -m pip install --quiet --requirement .tools/minimum/requirements.txt --editable '.[dev,torch]'
	$(PYTEST)

lock: .venv/installed-for-tests
	.venv/bin/python -m pip freeze --exclude-editable | sed 's/+cpu$$//' > requirements.lock

.venv/installed: pyproject.toml requirements.lock $(NATIVE_SOURCES)
	test -x .venv/bin/python || $(PYTHON) -m venv .venv
	$(INSTALL) --editable .
	.venv/bin/python -m compileall -q src
	touch $@

.venv/installed-for-tests: .venv/installed
	$(INSTALL) --editable '.[dev,torch]'
	touch $@
