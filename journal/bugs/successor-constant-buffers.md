# A successor silently replaced a model's integer buffers

**Found by** an independent tester of the clients (a model).

**Symptom.** `create-successor --model` kept a trained embedding, but took its randomly drawn hash factors from the new
module. Accuracy fell from 1.00 to 0.46, and the command named only the added layer.

**Cause.** Buffers that float32 cannot hold are stored in `application`, and only the tensors were transferred.

**Fix.** Constants are transferred by name and shape too, and the others are named. Their format moved to a module that
does not import PyTorch, which an admin need not have.

**Cost.** To change a constant's values in a successor, give the buffer a new name.

**Test.** `tests/trainer/test_successor_constants.py`.
