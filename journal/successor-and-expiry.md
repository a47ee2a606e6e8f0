# Reusing certificates: after expiry, and for a successor model

## Expiry

A roster lists fingerprints, and only a listed admin can change it, over TLS. An expired admin could therefore not renew
itself. The founding replicas' certificates expire on the same day, so there may be no store to talk to either.

| Option | Verdict |
|---|---|
| Let the authority sign a roster | Needs a running store, and gives `authority.key` alone control of the roster |
| Accept expired certificates for renewals | Expiry would mean nothing for a stolen admin key |
| Issue the certificate again, with the original embedded as a `data:` URI name | Chosen. It counts as the original if subject and key are equal. It works offline, needs both keys, and changes no roster |

## Successor

Changing the layout within one chain would affect every delta, snapshot and residual, so a successor is a new chain. With
shared certificates, any trainer could present one chain's signed head to the other and halt it, and a replica could adopt
the other chain's newer roster.

| Option | Verdict |
|---|---|
| A chain ID inside each signed body | A 0.5.0 replica ignores unknown fields, and would halt |
| The genesis hash as the ID | Two attempts from one export have the same tensors, and stored signatures have no ID |
| A random ID beside the body, which the signature covers | Chosen. It protects every signed type at once. The first model's ID is empty, so stored signatures stay valid, and 0.5.0 rejects a successor's signatures |

Reusing the predecessor's ports is refused: during the change, etcd members of the two chains would have equal peer URLs
and certificates.

For a user's own model, copying the overlapping part of a reshaped tensor was rejected. It is silently wrong when a feature
is removed from the middle, or when inputs are laid out in blocks, as in the reference model.
