package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// modbusProposalSlots is the lifetime of a Modbus proposal with which the audit starts each controller.
const modbusProposalSlots = 6

// encodeModbusFrame returns the frame of a protocol data unit (PDU):
//
//	0-1 transaction ID | 2-3 protocol ID | 4-5 length of the rest | 6 unit ID | PDU
func encodeModbusFrame(request []byte) []byte {
	return append([]byte{0, 1, 0, 0, 0, byte(1 + len(request)), 1}, request...)
}

// encodeModbusWrite returns the PDU that writes a proposal to the holding registers.
func encodeModbusWrite(kilowatts int64) []byte {
	const function, registerCount = 16, 2
	return binary.BigEndian.AppendUint32([]byte{function, 0, 0, 0, registerCount, 2 * registerCount}, uint32(kilowatts))
}

// exchangeModbus sends one PDU on a new connection and returns that of the reply.
func (n *node) exchangeModbus(request []byte) ([]byte, error) {
	connection, err := net.DialTimeout("tcp", n.modbusAddress, requestTimeout)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(requestTimeout))
	header := encodeModbusFrame(nil)
	if _, err := connection.Write(encodeModbusFrame(request)); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(connection, header); err != nil {
		return nil, err
	}
	reply := make([]byte, max(1, header[5])-1)
	_, err = io.ReadFull(connection, reply)
	return reply, err
}

// readInputRegisters returns nil if the controller does not answer. The registers are:
//
//	0-1 output in kW | 2 valid | 3 known depth | 4-7 slot | 8-9 age in slots | 10 live | 11 armed
func (n *node) readInputRegisters() *Status {
	var registers struct {
		Kilowatts    uint32
		Valid, Depth uint16
		Slot         Slot
		AgeSlots     uint32
		Live, Armed  uint16
	}
	const function = 4
	registerCount := byte(11)
	if n.reportsArmed.Load() {
		registerCount++
	}
	sent := getNow()
	reply, err := n.exchangeModbus([]byte{function, 0, 0, 0, registerCount})
	if err != nil || len(reply) < 2 {
		return nil
	}
	if registerCount == 11 {
		reply = append(reply, reply[len(reply)-2:]...) // Armed equals live.
	}
	if _, err := binary.Decode(reply[2:], binary.BigEndian, &registers); err != nil {
		return nil
	}
	return &Status{
		Source: sourceModbus, Earliest: sent, Received: getNow(), Live: registers.Live == 1, Armed: registers.Armed == 1, Valid: registers.Valid == 1,
		HasOutput: registers.Slot != 0, Slot: registers.Slot + Slot(registers.AgeSlots), OutputSlot: registers.Slot,
		SetpointKilowatts: int64(registers.Kilowatts), OutputDepth: int(registers.Depth),
	}
}

// writeHoldingRegisters reports whether the controller answered that nothing changed.
func (n *node) writeHoldingRegisters(proposal *Proposal) (isRefused bool) {
	const exceptionFlag, outcomeUnknown = 0x80, 11
	request := encodeModbusWrite(proposal.SetpointKilowatts)
	proposal.Sent = getNow()
	reply, err := n.exchangeModbus(request)
	proposal.Received, proposal.Unconfirmed = getNow(), bytes.Equal(reply, []byte{request[0] | exceptionFlag, outcomeUnknown})
	proposal.Answered, proposal.SlotCount = proposal.Unconfirmed || err == nil && bytes.Equal(reply, request[:5]), modbusProposalSlots
	proposal.setEarliestSlots()
	return err == nil && bytes.HasPrefix(reply, []byte{request[0] | exceptionFlag}) && !proposal.Unconfirmed
}
