package syncedfile

var Fsync = &fsync
