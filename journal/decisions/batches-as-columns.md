# Batches as packed columns

## The problem

A batch had one row of varints for each record: 21.8 bytes a message on the reference load. Agents deflated it, and the monitor that took it in inflated it.
The rows were then relayed, logged and archived, three times each. Deflating cost the agent about 550 ns a message, and inflating the monitors about 370.

## The design

`Columns` has the layout. The same bytes now go from the agent to the archive.

| Part | Chosen | Why |
|---|---|---|
| A record's type and the modes of its links | One number, its form | Six bits replace a byte of flags, a shape, a role and a cause's mode |
| Other fields | A column each, at one width, with the few wider numbers apart | It is read with no branch that depends on a record |
| Clocks | Two columns: within one actor's run of records, and between actors | They take 4 and 10 bits |
| A cause on another node | Its distance from the batch's last cause on that node | A seq grows with a node's age, and this does not |
| Values | Each distinct one once | Half of all ids and fields repeat an earlier one. A text is also hashed only once |
| Texts | A template, and half a byte for each hexadecimal digit | A UUID would otherwise take more than it did deflated |
| Names of roles and shapes | A legend in every batch, deflated when it changes | See below |
| Formats 2 to 4 | `RowBatches` converts each batch as it is decoded | The engine has one path. A 0.5.0 agent's records take about 300 ns a message to decode, in one run |

Only the first clock depends on the header, so a tape's batch is moved by rewriting its header alone.

| Bytes a message, seconds 20 to 25 of the reference load | |
|---|---|
| Values | 2.57 |
| Causes | 2.56 |
| Clocks | 1.45 |
| Actors, steps and previous records | 1.15 |
| Forms | 1.09 |
| The legend | 2.67 |
| The header and the rest | 0.20 |
| **All** | **11.69** |

## What it gained by itself

All ran on 4 cores of an AMD EPYC virtual machine that other work kept very busy. Old and new alternated. Old is 05a737e4.

Five monitors with TLS, `bench/monitors 150000 40 45 --seed 44` from a tape. That is a tenth of the reference load, with batches of the same size and young JVMs, so fixed costs weigh much.
Each run reported all 287 violations, with no gap.

| ns a message | Rows, deflated | Columns |
|---|---|---|
| `exchange`, which inflated | 1,968, 1,842, 2,017 | 1,349, 1,364, 1,264 |
| `network` | 1,979, 1,886, 2,214 | 1,616, 1,736, 1,712 |
| `link` | 557, 640, 704 | 547, 567, 504 |
| `keys`, whose code is the same | 2,326, 2,127, 2,478 | 1,988, 1,922, 2,199 |
| Messages a core-second | 70,000, 76,000, 72,000 | 84,000, 87,000, 77,000 |

Decoding alone, of every fifth slice at the full rate, took 117, 147 and 135 ns a message before, and 114, 101 and 96 after.

The writer alone, under the first compiler only, as in the agent's process. The records are made up: 375 messages a batch, of 5,000 actors.

| Ids | Rows, deflated: bytes | ns a message | Columns: bytes | ns a message |
|---|---|---|---|---|
| Numbers | 14.4 | 651, 857, 870 | 9.8 | 351, 509, 372 |
| `shipment-123456` | 17.5 | 738, 888, 945 | 10.4 | 576, 538, 547 |
| UUIDs | 27.2 | 1,693, 1,495, 1,127 | 15.9 | 672, 1,042, 806 |
| 22 letters of Base64 | 24.2 | 843, 1,097, 819 | 20.3 | 560, 783, 996 |

Three further runs of the new writer ranged up to 586, 882, 1,187 and 1,006 ns, so only the bytes are sure.

A real agent, in the local trial of `bench/run agent-traffic`, sent 17.5 bytes a message before and 11.1 after, in one run each. The remote trial needs 6 cores, and on these 4 both builds failed its own check of the count of records.

## Legends

A legend keeps the forms of earlier batches, so it changes only when a new form appears: in 52% of the batches of the first 5 s, and in 4% after 25 s.
A reader compares its bytes with the node's last. Parsing took 18 ns a message in a profile at the full rate. A quiet node drops what it does not use, or its batches would be nearly all legend.

| Option | Result |
|---|---|
| Each batch spells out only what it uses | Every batch must be parsed, and deflating it would cost what we had just saved. Not built |
| **It stays the same, and is deflated** | 1.0 KB in place of 2.0. The archive [stores it once](a-smaller-archive.md) |
| Batches name it by a hash, and it travels apart | Not built. It saves 9 bytes a message between monitors. Socket reads, TLS, the relay and the log took under 290 of 2,750 ns in a profile, for all bytes and all batches, so we estimate 1 to 2%. A batch could no longer be read alone, and a lost legend would be a new kind of loss |

## Wrong guesses

| We thought | What happened |
|---|---|
| Decoding would take a third of the time | It takes about three quarters. The profile is flat over a dozen loops, and filling the linker's arrays is the largest part |
| A least value for the wider numbers would shrink a column that mixes small and large ids | 0.02 bytes a message. Removed |
| Packing the high bits as a column again would save 0.6 bytes | 0.2, with a cost in time that the noise hid. Kept, because the archive needed it to get under 36 |
| A batch always has a byte for each record | Records that are all alike take no bits. Writers pad, so that a small batch cannot make a reader allocate much |

## Tests

`ColumnsTest` writes random records of every sort and reads them back, reads a batch that release 0.5.0 wrote, and damages batches at random. A run with a million damaged batches passed.
