# The category guard took a median that deterministic mode forbids on a GPU

**Found by** an independent tester of the clients (a model), from PyTorch's documentation. It was not run on a GPU.

**Symptom.** With `torch.use_deterministic_algorithms(True)`, the first forward pass of any model whose `Linear` layer reads the features would raise.

**Cause.** `median` along a dimension has no deterministic CUDA kernel.

**Fix.** The three medians, each of one early batch, are taken in main memory.

**Test.** `test_guard_takes_no_median_on_the_device_of_the_records`, with a tensor subclass in place of the device.
