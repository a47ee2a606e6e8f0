# `store init` accepted another model's directory, and `consortium create` failed on a mount point

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `store init` of a successor printed `Initialized` for its predecessor's `data_directory`; the replica then served nothing, and `status` advised a restore. `consortium create` on an empty mount point ended with `EBUSY`. No data was lost.

**Cause.** `init` never read the directory. `create` renames a finished directory into place, which a mount point does not allow.

**Fix.** `init` refuses a directory that has chain blobs but certainly not this model's first roster. A start does not check that, since a replica whose copy of that roster is damaged must still start and repair it. `create` refuses a mount point before it does any work, and names the remedy.

**A start** on such a directory was still accepted, as another tester (a model) found, and wrote the first roster, so that `init` accepted it afterwards. A start now refuses on positive evidence: the copy of the ledger
names a roster whose bytes have that hash and another `chain_id`. No damage produces that.

**Tests.** `test_successor_refuses_to_run_on_the_data_directory_of_its_predecessor`, `tests/store/test_foreign_data_directory.py`, which was an expected failure, and `test_create_refuses_a_mount_point`.
