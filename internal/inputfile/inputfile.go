// Package inputfile reads the files that users name, within limits of memory and time.
package inputfile

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// MaxCertificateBytes bounds a PEM file. A bundle of all public roots has about 250 kB.
const MaxCertificateBytes = 4 << 20

// Open opens a file for reading. Unlike os.Open, it does not block on a named pipe without a writer, which reads as empty.
func Open(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// Read returns the content of a file of at most maxBytes. Errors name the path.
func Read(path string, maxBytes int64) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadOpened(file, maxBytes)
}

// ReadOpened is Read for an open file.
func ReadOpened(file *os.File, maxBytes int64) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if err == nil && int64(len(content)) > maxBytes {
		return nil, fmt.Errorf("%s: size exceeds the limit of %d bytes", file.Name(), maxBytes)
	}
	return content, err
}
