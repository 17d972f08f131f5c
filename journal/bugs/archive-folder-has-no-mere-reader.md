# Nobody could read an archive's folder without being able to write it

Severity: security. Status: fixed on 2027-01-10.

**How it showed.** A script gave a second user the right to read the folder, by its group and by a default access list. That user could read no file, so queries had to run as the archiver's user, who can have money given back.

**Cause.** Files were made with the mode 600 and folders with 700, which also masks an access list.

**Fix.** They are readable by the group if the top folder has a default access list, or is open to its group and closed to others. Following the umask was rejected, since the usual folder of mode 755 would then open every archive and backup to all users.

**Test.** `archive/archive_in_a_folder_has_no_reader_who_cannot_write.py`, and a unit test in `place/src/folder.rs`.

**Cost.** Files that exist keep their modes until the operator changes them.
