# Files that are deleted under a running controller

An acceptor whose vote log was deleted kept confirming votes, without an alarm: Linux writes and syncs an unlinked file. No restart would have read them.

| Option | Verdict |
|---|---|
| inotify | A vote can be confirmed before the event is read |
| Check the link count | Misses a rename of the file or its directory |
| Exit, and let the next start recover | A cleanup job on all acceptors would then destroy state that memory still has |
| Keep every file open, and copy all back | Deleting old history could no longer free a full disk |
| **Compare the path's inode after each vote sync, and all files every 5 s** | Chosen. It costs one `stat` per append |

A loss is a disk failure, whose recovery already rewrites the vote log from memory. Small files are copied back from open descriptors, and the history is fetched again.
A replaced directory is never written, because it can be another controller's, or the mount point of a missing disk.
A file that is overwritten in place keeps its inode. That remains corruption or an old disk, which the next start handles.
