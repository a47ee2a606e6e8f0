# Status did not list withdrawn pins

**Found by** the lead developer (a model), as a lead that the test reproduced.

**Symptom.** The store retained the parameters of a pin whose number it had withdrawn, but status did not show it. Only the admin that had saved the pin
learned which number to export or unpin.

**Cause.** Status listed only the pins whose numbers name a model.

**Fix.** Status has the field `withdrawn_pins`, and `volary status` prints it.

**Test.** `test_admin_exports_a_withdrawn_pin_until_it_is_unpinned` in `tests/operations/test_withdrawn_pins.py`.
