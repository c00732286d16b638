"""1841. `recover` does not bring back the final blocks that $SPLICING_KESTREL (7af1a356) has lost through bug 1505.

With --control that build splices nothing.
"""

from restored_backup_enters_another_line import trial
from rig import main, os

main(lambda folder: trial(folder, os.path.abspath(os.environ["SPLICING_KESTREL"])))
