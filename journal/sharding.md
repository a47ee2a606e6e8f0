# Sharding the payloads and the step

**State: three copies by range are built. Every figure is computed unless it says "measured".**

## Problem
The goal is 250 updates/s from 5,000 trainers at 50M parameters, with two nodes down. An update has 1.11 MB, so 278 MB/s
arrive. Every replica receives every update, and a 1 Gbps link carries 112 a second, however many replicas there are.
Measured: 93 to 96 a second, and 10 ms of a replica's event loop per update, which is a second limit at the same rate.

Two requirements set the price. An acknowledged update must survive the loss of any two nodes, and no single node may
forge a result, so two nodes must compute every part of a step.

## Options
`m` is the bytes that all nodes receive per byte of update, with N = 12 nodes up. The link roofline is N × 112.6 / m
updates a second. Egress is (m − 1) × 278 MB/s plus 125 MB/s of deltas for 1,000 banks, which is below ingress in each row.

| Placement | m | Roofline | Nodes up for 250/s at 70% | Remarks |
|---|---|---|---|---|
| Everything everywhere | N | 112 | never | Today |
| By update on 3 nodes, then a shuffle to 2 owners per range | 3 + 2(1 − 3/N) = 4.5 | 300 | 15 | Any 3 live nodes take an upload. The shuffle follows the seal, or is a second stream before it |
| By update on 3 nodes, which exchange dense partial sums | 3 + sums | under 450 | | A sum has 200 to 400 MB per group and version, as much as the group's payloads. It costs more when versions are frequent |
| **By range on 3 nodes**, scattered by the node that takes the upload | 1 + 3(1 − 1/N) = 3.75 | 360 | 12 | The holders compute the step, so nothing moves after the seal |
| **By range on 2 nodes, with XOR parity** | 1 + (2 + 4/N)(1 − 1/N) = 3.14 | 430 | 11 | Two parities, since one cannot protect the ranges of its own node. Rebuilding a range reads half of every update |
| Reed-Solomon, k + 2 | the same | the same | | Its data shards are ranges. The second computation needs a second copy of each, which makes it the row above |
| The trainer sends each range to its first holder | 1 less | +36% | 3 fewer | 5,000 connections and 250 requests a second at every node, and a new upload protocol for slow links |

A first estimate of m = 4 for placement by update left out the second computation.

The two bold rows are the ones to build and measure. They share everything but the third copy. I expect three copies to
win with two nodes down, where parity has to rebuild while the links are busiest. Both make every upload wait for every
node, so a slow node must be replaced per range by the next in that range's order. The acknowledgement then names the holders.

## Fewer bytes
A version's delta is limited to 125 kB/s, so a buffer of 2.2 GB becomes a delta of 1 MB. Most of what 5,000 trainers send
never reaches the model. Updates of a quarter of the size would fit today's five replicas. That counts only at equal
learning, and is not measured yet. It comes first, since it scales every row above.

## The step's interface
The model is cut into a fixed number of *slices*: sets of codec blocks that depend on the layout alone. A node holds whole
slices, so the step's bytes cannot depend on the number of nodes. Blocks are dealt to slices in turn, because the blocks of
dense layers hold far more entries than those of a table. A trainer signs the root of its slices' hashes, so that a holder
verifies its part alone.

| Phase | Where | Output for 2,000 updates |
|---|---|---|
| Statistics of each update and tensor | Each slice | Under 1 MB |
| Bounds | Replicas | The same |
| Dot products of the clipped updates with at most 256 references | Each slice | 2 MB |
| Weights, scales and step sizes | Replicas | Under 1 MB |
| Merge, and a histogram of magnitudes | Each slice | A few kB |
| The threshold that fills the delta's budget | Replicas | A number |
| Encoding | Each slice | Its blocks of the delta |

- Replicas add the slices' outputs in slice order, which keeps floating-point sums bit-exact.
- Slices send products, not sketches. Sketches would be 32 MB from every slice, several times a small shard's share of the payloads.
- A replica accepts an output that two holders signed. If they differ or one is silent, the third decides, or another node
  fetches the slice, which verifies against the trainers' signatures.
- An operation on a whole matrix, such as flattening its spectrum, needs that matrix in one slice. A rule may use one only
  on matrices below a slice's size.
- Four round trips of 60 ms and their signatures add about 0.3 s to a version.

With three replicas or the embedded store, every replica holds every slice, and the same code runs in one process.

## Order of work
1. Learning per byte, for smaller updates.
2. The step by slices in one process, with equal bytes for every grouping.
3. Payloads by slice on storage nodes, with a quorum per slice.
4. Heads once per bank, admission before the upload, and no scan of the roster per update.
5. Signed checkpoints and archived segments.

## The question for separate machines
One machine gives the share of scaled links, but not the processor load at full size, nor real round trips on 20 links.
Do 12 nodes at 1 Gbps and 60 ms merge 250 updates/s from 5,000 trainers while two others fail, and do 12 carry 1.7 times
as much as 6? That needs 5 replicas, 14 storage nodes, and enough generators for 5,000 clients.
