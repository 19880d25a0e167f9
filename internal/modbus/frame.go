package modbus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// A Modbus TCP frame, with big-endian fields:
//
//	0-1 transaction ID | 2-3 protocol ID (0) | 4-5 length of the rest | 6 unit ID | PDU
//
// The protocol data unit (PDU) is a function code followed by its data.
const (
	headerBytes = 7
	maxPDUBytes = 253
)

var errFraming = errors.New("the frame is not Modbus TCP, but possibly RTU over TCP")

// readFrame returns a PDU of at least one byte.
func readFrame(reader io.Reader) (header [headerBytes]byte, pdu []byte, err error) {
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return header, nil, err
	}
	protocolID, pduBytes := binary.BigEndian.Uint16(header[2:]), int(binary.BigEndian.Uint16(header[4:]))-1
	if protocolID != 0 || pduBytes < 1 || pduBytes > maxPDUBytes {
		return header, nil, fmt.Errorf("%w: protocol ID=%d and PDU length=%d, expected 0 and 1 to %d",
			errFraming, protocolID, pduBytes, maxPDUBytes)
	}
	pdu = make([]byte, pduBytes)
	_, err = io.ReadFull(reader, pdu)
	return header, pdu, err
}

// encodeFrame keeps the transaction and unit IDs of requestHeader.
func encodeFrame(requestHeader [headerBytes]byte, pdu []byte) []byte {
	binary.BigEndian.PutUint16(requestHeader[4:], uint16(len(pdu)+1))
	return append(requestHeader[:], pdu...)
}
