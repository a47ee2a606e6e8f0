# Identity and membership

## Problem
Up to 10,000 members with five roles must be added, renewed and revoked while training runs. etcd's ports and the
relays use the same authority, and etcd knows nothing of roles.

## Proving a peer's role
| Option | Result |
|---|---|
| Read the role from the certificate after the handshake | aiohttp offers no hook between the handshake and the request, so an update could reach a trainer that poses as a replica. The first client subclassed `SSLObject` for it. Not usable in etcd |
| A second authority for replicas | Works in etcd, but doubles the keys and files that operators handle |
| One common name for all replicas (`--peer-cert-allowed-cn`) | The common name is the member ID, which must differ |
| **A reserved DNS name per role under `.invalid`** | Chosen. Plain host name verification proves the role, in Python and in etcd's peer port, and is independent of the address. A trainer's name holds a hash of its bank, which proves a relay's bank too |

The issuer copies only the member ID and the key from a signing request, so no request can ask for such a name.

## Revocation
Revocation lists would need distribution and a reload in every process. The roster already reaches every replica, so it
lists the fingerprint of each accepted certificate. That costs 102 bytes per member.

| Members | Roster | One revocation (read, sign, validate, commit; embedded store, 3 runs) | Provisioning all keys |
|---|---|---|---|
| 1,200 | 123 kB | 0.04 to 0.07 s | 0.5 s |
| 10,000 | 1.03 MB | 0.09 to 0.33 s | 3.3 s; 4.5 s under load |

Measured on a shared 32-core machine under other load. Every roster is stored whole; differences were not needed at
these sizes.

**Wrong guess:** that any changed byte invalidates a certificate. A test that flipped bits in every byte passed or
failed by chance, depending on the signature: bytes outside the signed part have more than one accepted form, and ECDSA
signatures are malleable in any case. A list of accepted fingerprints is unaffected. A list of refused ones can be
evaded, unless it is [checked for each issued form](bugs/malleated-revoked-certificate.md). The test now covers the signed part.

**Left open:** etcd's peer port accepts a revoked replica's certificate until it expires. `--peer-crl-file` needs serial
numbers, which the roster does not hold. docs/security.md prescribes a firewall rule.

## What a request may decide
The first design let `renew` take the member ID from the request and keep that member's role. A bank could then have
sent a request named `consortium/admin` as its "renewal". The admin now states the bank and the role for every command,
and the request must match.

Writing the certificate before the roster change can replace a working certificate with a refused one. Writing it after
can lose it, and a repeated renewal would then push the certificate in use out of the two accepted ones. It is therefore
saved as `NAME.pending` first and renamed after the change, and a repeated command recognizes it.

## f follows the roster
Taking `max(f, 10%)` at every change would undo an admin's lower f at the next added trainer. f therefore follows only
when 10% of the trainers itself rises above it.

## Replacing a replica
The first test of revoke, add, then stop another replica lost the quorum with two of three replicas up. The new member
had been promoted in etcd within the 5 s for which the removed one still counted, which made four voters. Promotion now
removes an unlisted voter first.

## Opening the dashboard
A PKCS#12 file needs the browser to trust the consortium's authority, which could then certify any site to that browser.
Trainers also run on machines with no browser. `volary dashboard` instead forwards the one read-only request from a
random loopback path, which needs no browser set-up, passes through `ssh -L`, and fails over between replicas.

## Audit
A set of all update IDs would grow by 3.5 million entries a day at 40 updates/s, so the checker uses a temporary SQLite
table. It checked 86,000 outcomes/s on one core (2,000 versions of 480 updates), about 40 s per day of such a chain,
without the download. Recomputation runs first and from the head downward, because retention deletes payloads while the
audit runs.

## Authentication, revocation and input from peers

Every connection is TLS 1.3 with certificates on both sides, from the consortium's own authority (ECDSA P-256). A
request needs a certificate whose fingerprint the current roster lists.

- A bank generates its keys and sends only a signing request. The admin states the bank and the role.
- Clients check in the handshake that the server is a replica, before they send anything.
- etcd's peer port admits only replicas. Its client port listens on loopback and accepts only its own replica.
- Each roster names its predecessor by hash and is signed by one of that roster's admins. Each version names its roster.
- An extended certificate keeps the key and fingerprint of its original, so revoking one revokes both.
- A signature holds for one model only. A successor's signed head cannot halt its predecessor, or the reverse.

Revoking a member removes it from the roster. Each replica closes that member's open connections as it learns of the
change, and refuses new ones with `not_a_member`. The member's pending update is rejected as `revoked`, unless it was
already sealed. Merged updates stay in the model, and the member keeps the versions that it downloaded.

etcd's peer port also admits only the certificates that the roster lists for replicas. A trainer sends updates only to
those certificates. It asks a majority of the replicas for the roster when it starts and at least every 10 minutes, and
remembers removed replicas. A removed replica that lies can therefore receive a running trainer's updates for up to
10 minutes, and for longer only if the trainer reaches no other replica.

Nothing is unpickled. Messages are decoded against typed schemas, payloads are validated completely before they are
acknowledged, and models are safetensors. The dashboard loads no outside asset, inserts data as text only, and sends a
Content Security Policy that forbids inline scripts. `volary dashboard` listens on loopback under a random path, and
forwards only the dashboard's own read-only request.
