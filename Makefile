PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)
export OPENBLAS_NUM_THREADS := 1
# The tests start hundreds of processes, each of which would otherwise compile the modules that it imports.
unexport PYTHONDONTWRITEBYTECODE

NATIVE_SOURCES := $(shell find src -name '*.[ch]')
INSTALL := .venv/bin/python -m pip install --quiet --constraint requirements.lock
# An integration test runs several processes, so there are fewer workers than cores. tests/conftest.py defines the groups.
WORKER_COUNT ?= $(shell echo $$(($$(env -u OMP_NUM_THREADS nproc) * 2 / 5 + 2)))
PYTEST := OMP_NUM_THREADS=1 pytest --numprocesses $(WORKER_COUNT) --dist loadgroup --no-loadscope-reorder

.PHONY: install demo lint test-tools test test-unit test-integration test-simulation test-minimum-versions lock

install: .venv/installed
	@scripts/install-etcd.sh

demo: .venv/installed
	-@scripts/install-etcd.sh
	volary demo

lint: .venv/installed-for-tests
	ruff check .
	ruff format --check .
	lint-imports --no-cache --no-logo
	mypy

test-tools:
	@scripts/install-etcd.sh
	@scripts/install-chromium.sh

test:
	@$(MAKE) --no-print-directory --jobs 2 lint test-tools
	$(PYTEST)

test-unit: .venv/installed-for-tests
	$(PYTEST) -m 'not integration and not simulation'

test-integration test-simulation: test-%: .venv/installed-for-tests test-tools
	$(PYTEST) -m $*

# The same tests, in a second environment that has each dependency at the minimum version in pyproject.toml.
# Opacus and Hugging Face need a later PyTorch than that, so the files that import them are omitted.
# A later pyparsing warns about that matplotlib, and warnings fail tests.
test-minimum-versions: export PATH := $(CURDIR)/.tools/minimum/bin:$(PATH)
test-minimum-versions: test-tools
	rm -rf .tools/minimum
	$(PYTHON) -m venv .tools/minimum
	python scripts/list-minimum-versions.py > .tools/minimum/requirements.txt
	python -m pip install --quiet --requirement .tools/minimum/requirements.txt --editable '.[dev]' 'pyparsing<3.3'
	$(PYTEST) --ignore tests/privacy/test_private_trainer.py --ignore tests/privacy/test_private_work.py

lock: .venv/installed-for-tests
	.venv/bin/python -m pip freeze --exclude-editable | sed 's/+cpu$$//' > requirements.lock

.venv/bin/python:
	$(PYTHON) -m venv .venv

.venv/installed .venv/installed-for-tests: pyproject.toml requirements.lock $(NATIVE_SOURCES) | .venv/bin/python

.venv/installed:
	$(INSTALL) --editable '.[full]'
	touch $@

.venv/installed-for-tests:
	$(INSTALL) --no-compile --editable '.[dev,full,torch,lightning,huggingface,opacus]'
	touch $@ .venv/installed
