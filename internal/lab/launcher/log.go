package launcher

import (
	"io"
	"os"
	"sync"
)

// logFileName is the file in the output directory that holds the controllers' logs.
const logFileName = "controllers.log"

const (
	maxLogBytes    = 64 << 20
	logLimitNotice = "The log has reached its size limit. Later lines are discarded.\n"
)

// boundedLog is a file that discards what exceeds maxLogBytes. It is safe for concurrent use once it is open.
type boundedLog struct {
	path string

	mutex        sync.Mutex
	file         *os.File
	writtenBytes int64
}

func newBoundedLog(path string) *boundedLog { return &boundedLog{path: path} }

func (l *boundedLog) open(keepsContent bool) (err error) {
	mode := os.O_TRUNC
	if keepsContent {
		mode = os.O_APPEND
	}
	if l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|mode, 0o600); err != nil {
		return err
	}
	l.writtenBytes, err = l.file.Seek(0, io.SeekEnd)
	return err
}

func (l *boundedLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writtenBytes >= maxLogBytes {
		return len(line), nil
	}
	if l.writtenBytes += int64(len(line)); l.writtenBytes >= maxLogBytes {
		_, err := l.file.WriteString(logLimitNotice)
		return len(line), err
	}
	return l.file.Write(line)
}

func (l *boundedLog) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}
