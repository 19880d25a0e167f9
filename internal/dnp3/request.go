package dnp3

import (
	"errors"
	"fmt"
)

// An application fragment:
//
//	request   0 control | 1 function | objects
//	response  0 control | 1 function | 2-3 internal indications | objects
//	objects   repeated: 0 group | 1 variation | 2 qualifier | range or count | values, each after its index if any
const (
	requestHeaderBytes  = 2
	responseHeaderBytes = 4

	fragmentIsFirst       = 0x80
	fragmentIsFinal       = 0x40
	fragmentNeedsConfirm  = 0x20
	fragmentIsUnsolicited = 0x10
	fragmentSequenceMask  = 0x0f
	fragmentIsComplete    = fragmentIsFirst | fragmentIsFinal
)

const (
	functionConfirm                 = 0
	functionRead                    = 1
	functionWrite                   = 2
	functionSelect                  = 3
	functionOperate                 = 4
	functionDirectOperate           = 5
	functionDirectOperateNoResponse = 6
	functionEnableUnsolicited       = 20
	functionDisableUnsolicited      = 21
	functionMeasureDelay            = 23
	functionResponse                = 129
	functionUnsolicitedResponse     = 130
)

// functionsWithoutResponse also has three kinds of freezes, and an authentication request.
var functionsWithoutResponse = []byte{functionDirectOperateNoResponse, 8, 10, 12, 33}

func isOperateFunction(function byte) bool {
	return function == functionOperate || function == functionDirectOperate ||
		function == functionDirectOperateNoResponse
}

// indications holds IIN1 in its low byte, and IIN2 in its high byte. Bit N, from 1 to 3, announces events of class N.
type indications uint16

const (
	indicationRestart             indications = 0x0080
	indicationUnsupportedFunction indications = 0x0100
	indicationUnknownObject       indications = 0x0200
	indicationParameterError      indications = 0x0400
	indicationEventOverflow       indications = 0x0800
)

// Any other error of a request is a parameter error.
var (
	errUnsupportedFunction = errors.New("unsupported function")
	errUnknownObject       = errors.New("unsupported object")
)

// convertErrors returns the indications for err, which can join several errors.
func convertErrors(err error) (result indications) {
	if errors.Is(err, errUnsupportedFunction) {
		result |= indicationUnsupportedFunction
	}
	if errors.Is(err, errUnknownObject) {
		result |= indicationUnknownObject
	}
	if err != nil && result == 0 {
		return indicationParameterError
	}
	return result
}

// The suffix of a qualifier is the size in bits of its numbers.
const (
	qualifierRange8    = 0x00
	qualifierRange16   = 0x01
	qualifierAll       = 0x06
	qualifierCount8    = 0x07
	qualifierCount16   = 0x08
	qualifierIndexes8  = 0x17
	qualifierIndexes16 = 0x28

	// indexCount is the number of points that a 16-bit index tells apart.
	indexCount = 1 << 16
)

// objectType is a group and a variation. In a read, the variation 0 asks for the default.
type objectType struct{ group, variation byte }

func (t objectType) String() string { return fmt.Sprintf("g%dv%d", t.group, t.variation) }

type objectHeader struct {
	objectType
	qualifier byte
	// The header covers count objects from the index first on, unless each has an index of indexBytes.
	first, count, indexBytes int
}

// objectReader decodes the objects of a request. After the first error, it has no more input and returns zeros.
type objectReader struct {
	rest []byte
	err  error
}

func (r *objectReader) recordError(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

func (r *objectReader) hasInput() bool { return len(r.rest) > 0 }

// readBytes returns a part of the input, not a copy.
func (r *objectReader) readBytes(byteCount int) (content []byte) {
	if len(r.rest) < byteCount {
		r.recordError(fmt.Errorf("the request has %d more bytes, expected at least %d", len(r.rest), byteCount))
		return make([]byte, byteCount)
	}
	content, r.rest = r.rest[:byteCount], r.rest[byteCount:]
	return content
}

func (r *objectReader) readNumber(byteCount int) (number int) {
	for offset, value := range r.readBytes(byteCount) {
		number |= int(value) << (8 * offset)
	}
	return number
}

func (r *objectReader) readHeader() objectHeader {
	start := r.readBytes(3)
	header := objectHeader{objectType: objectType{start[0], start[1]}, qualifier: start[2]}
	switch header.qualifier {
	case qualifierAll:
		header.count = indexCount
	case qualifierRange8, qualifierRange16:
		numberBytes := 1 + int(header.qualifier-qualifierRange8)
		header.first = r.readNumber(numberBytes)
		header.count = r.readNumber(numberBytes) - header.first + 1
	case qualifierCount8, qualifierCount16:
		header.count = r.readNumber(1 + int(header.qualifier-qualifierCount8))
	case qualifierIndexes8:
		header.indexBytes, header.count = 1, r.readNumber(1)
	case qualifierIndexes16:
		header.indexBytes, header.count = 2, r.readNumber(2)
	default:
		r.recordError(fmt.Errorf("%v has qualifier=%#02x, expected 00, 01, 06, 07, 08, 17 or 28",
			header.objectType, header.qualifier))
	}
	if header.count < 1 {
		r.recordError(fmt.Errorf("%v has an object count of %d, expected at least 1", header.objectType, header.count))
	}
	return header
}
