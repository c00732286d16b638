# Work that is not merged

Apply each with `git apply --3way`.

| patch | what it is | why it waits |
| --- | --- | --- |
| `standing-maps.patch` | A relay map that stands for up to four slots of one leader. | [It lost](../standing-maps.md): it saves a tenth of a leader's time at best, and nothing by default. |
| `end-the-turn.patch` | A leader ends its turn after each batch of direct sets, so that those leave while the next is coded. | [Its gain was not measured](../price-of-a-hop.md). |
