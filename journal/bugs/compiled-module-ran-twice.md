# A compiled module ran twice

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** A loop that read an attribute which `forward` stores, such as a penalty, got the value of a call in evaluation mode.

**Cause.** To see the inputs of its `Linear` layers, the forward hook repeated a compiled module's first calls without the compiler.

**Fix.** Undone. A repetition at any time, or a restoration of attributes, cannot exclude every side effect of a model that has no table.

**Later.** A compiled one-hot layer then sent every column, until [its gradient selected the models to repeat](unobserved-one-hot-layers.md).

**Tests.** `test_compiled_module_runs_once_for_each_call`.
