# Work that is not merged

[Stricter weights for the law](flow-weights.md) are a page. Apply each of the others with `git apply --3way`.

| patch | what it is | why it waits |
| --- | --- | --- |
| `standing-maps.patch` | A relay map that stands for up to four slots of one leader. | [It lost](../standing-maps.md): it saves a tenth of a leader's time at best, and nothing by default. |
| `pace.patch` | A node measures its own link, and paces its bursts at that rate. Repair spares the running leader, and a flooded new process keeps to its grant. | It halves votes' waits and the cost of one failure, but [fault tests fail with it](../uplink.md#why-it-is-not-merged). |
| `fill-trials.patch` | Three ways to fill jumbo datagrams, chosen by a variable. It applies to `72adb8e6`. | [Two lost](../full-size.md#filling-jumbo-datagrams), and the third is merged in another form. |
| `simulated-shards.patch` | The simulator models shards in place of reader and send threads, and charges for each block. It would close bug 759. | [Three of 37 seeded tests change with it](../simulated-costs.md#the-third-fit-which-is-not-merged), and the others were not run. |
| `census.patch` | Each process writes the datagrams that it sends, by kind, to a file every second. It applies to `33e4e1c6`. | It is [an instrument](../uneven-machines.md#1-the-datagrams-before-any-change), and adds atomic counts to the packet path. |
