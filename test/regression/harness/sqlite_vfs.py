"""The real SQLite library (python3-apsw) with a VFS that sends each file operation over SMB, with the byte-range locks of SQLite on Windows."""
import apsw
from client_harness import *

PENDING_BYTE = 0x40000000
PENDING_RANGE, RESERVED_RANGE, SHARED_RANGE = (PENDING_BYTE, 1), (PENDING_BYTE + 1, 1), (PENDING_BYTE + 2, 510)
LOCK_SHARED, LOCK_EXCLUSIVE, UNLOCK = 0x11, 0x12, 0x04


class SMBFile:
    def __init__(self, client, name):
        self.client, self.handle, self.level = client, client.open(name, READ_WRITE, OPEN_IF, sharing=3), 0

    def try_lock(self, byte_range, flags):
        if not self.client.sends_locks:
            return True
        try:
            self.client.send_request(10, struct.pack("<HHI", 48, 1, 0) + self.handle + struct.pack("<QQII", *byte_range, flags, 0))
            return True
        except SMBError:
            return False

    def xLock(self, level):
        if level <= self.level:
            return
        if level == apsw.SQLITE_LOCK_SHARED:
            is_granted = self.try_lock(PENDING_RANGE, LOCK_EXCLUSIVE) and self.try_lock(SHARED_RANGE, LOCK_SHARED)
            self.try_lock(PENDING_RANGE, UNLOCK)
        elif level == apsw.SQLITE_LOCK_RESERVED:
            is_granted = self.try_lock(RESERVED_RANGE, LOCK_EXCLUSIVE)
        else:
            if self.level < apsw.SQLITE_LOCK_PENDING and not self.try_lock(PENDING_RANGE, LOCK_EXCLUSIVE):
                raise apsw.BusyError()
            self.level = apsw.SQLITE_LOCK_PENDING
            self.try_lock(SHARED_RANGE, UNLOCK)
            is_granted = self.try_lock(SHARED_RANGE, LOCK_EXCLUSIVE)
            if not is_granted:
                self.try_lock(SHARED_RANGE, LOCK_SHARED)
        if not is_granted:
            raise apsw.BusyError()
        self.level = level

    def xUnlock(self, level):
        if self.level == apsw.SQLITE_LOCK_EXCLUSIVE or level == apsw.SQLITE_LOCK_NONE:
            self.try_lock(SHARED_RANGE, UNLOCK)
        if self.level == apsw.SQLITE_LOCK_EXCLUSIVE and level == apsw.SQLITE_LOCK_SHARED:
            self.try_lock(SHARED_RANGE, LOCK_SHARED)
        if self.level >= apsw.SQLITE_LOCK_RESERVED:
            self.try_lock(RESERVED_RANGE, UNLOCK)
            self.try_lock(PENDING_RANGE, UNLOCK)
        self.level = min(self.level, level)

    def xCheckReservedLock(self):
        return self.level >= apsw.SQLITE_LOCK_RESERVED or not (self.try_lock(RESERVED_RANGE, LOCK_SHARED) and self.try_lock(RESERVED_RANGE, UNLOCK))

    def xRead(self, amount, offset): return self.client.read(self.handle, offset, amount)
    def xWrite(self, content, offset): self.client.write(self.handle, bytes(content), offset)
    def xSync(self, flags): self.client.flush(self.handle)
    def xTruncate(self, size): self.client.set_size(self.handle, size)
    def xFileSize(self): return self.client.query_metadata(self.handle).size
    def xFileControl(self, operation, pointer): return False
    def xClose(self): self.client.close(self.handle)


class SMBVFS(apsw.VFS):
    def __init__(self, client, sends_locks=True):
        """Without sends_locks, no lock reaches the server, as on a Linux nobrl mount."""
        self.client, client.sends_locks = client, sends_locks
        super().__init__(client.guid, "")

    def xOpen(self, name, flags):
        flags[1] = flags[0]
        return SMBFile(self.client, name if isinstance(name, str) else name.filename())

    def xFullPathname(self, name): return name
    def xAccess(self, name, flags): return self.client.exists(name) and self.client.get_metadata(name).size > 0
    def xDelete(self, name, sync_directory): self.client.exists(name) and self.client.delete(name)

    def execute_sql(self, name, statement):
        connection = apsw.Connection(name, vfs=self.client.guid)
        try:
            return list(connection.cursor().execute(statement))
        finally:
            connection.close()

    def open_database(self, name, statement):
        connection = apsw.Connection(name, vfs=self.client.guid)
        list(connection.cursor().execute(statement))
        return connection


def make_table_sql(row_count):
    """Returns SQL that creates the table rooms, with one page for each row and every level 0."""
    return ("CREATE TABLE rooms(id INTEGER PRIMARY KEY, level, outline);"
            f"WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count}) INSERT INTO rooms SELECT id, 0, randomblob(3000) FROM ids")
