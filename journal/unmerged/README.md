# Work that is not merged

Apply each with `git apply --3way`.

| patch | what it is | why it waits |
| --- | --- | --- |
| `standing-maps.patch` | A relay map that stands for up to four slots of one leader. | [It lost](../standing-maps.md): it saves a tenth of a leader's time at best, and nothing by default. |
