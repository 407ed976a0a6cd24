package c37118

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// Format is the FORMAT word of a station.
type Format uint16

// The bits of Format. A clear bit means rectangular, or 16-bit integer.
const (
	FormatPolar Format = 1 << iota
	FormatFloatPhasors
	FormatFloatAnalogs
	FormatFloatFrequency
)

// Config is the content of a CFG-2 or CFG-3 frame: the layout of data frames.
// Names are as sent, with their padding and in no particular encoding.
type Config struct {
	// TimeBase is the number of units of Frame.Fraction in one second.
	TimeBase uint32
	Stations []Station
	// DataRate is frames per second, or if negative, seconds per frame.
	DataRate int16
}

// FramePeriod returns the time between two data frames, or 0 if the rate is unknown. c may be nil.
func (c *Config) FramePeriod() time.Duration {
	switch {
	case c == nil:
		return 0
	case c.DataRate > 0:
		return time.Second / time.Duration(c.DataRate)
	default:
		return -time.Second * time.Duration(c.DataRate)
	}
}

// Station is one PMU of a data stream. A concentrator sends several.
type Station struct {
	Name             string
	IDCode           uint16
	Format           Format
	NominalFrequency float64
	Phasors          []Phasor
	Analogs          []Analog
	// Digitals holds the names of the bits of each digital word, from bit 0.
	Digitals [][16]string
	// Latitude and Longitude are in degrees, and are not finite if unknown.
	Latitude, Longitude float32
	// ChangeCount is CFGCNT, which a device increments at each change.
	ChangeCount uint16
}

// Phasor describes one phasor channel.
type Phasor struct {
	Name      string
	IsCurrent bool
	// Scale converts an integer magnitude or component to volts or amperes.
	Scale Scale
	// AngleOffset, in radians, is subtracted from the angle of an integer phasor.
	AngleOffset float64
}

// Analog describes one analog channel.
type Analog struct {
	Name  string
	Scale Scale
	// UserFactor is the ANUNIT factor of CFG-2. It is not applied, because the
	// standard leaves its meaning to the user.
	UserFactor int32
}

// Scale converts a transmitted value to (value*Multiplier + Offset) / Divisor.
// The division by a power of ten gives the float64 nearest to the decimal result.
type Scale struct {
	Multiplier, Offset, Divisor float64
}

var identityScale = Scale{Multiplier: 1, Divisor: 1}

// fieldReader reads big-endian fields. Past the end of data, it returns zeros.
type fieldReader struct {
	data        []byte
	isTruncated bool
	// visitName, unless nil, is called before each name.
	visitName func()
}

func (r *fieldReader) readBytes(size int) []byte {
	if size > len(r.data) {
		r.data, r.isTruncated = nil, true
		return make([]byte, size)
	}
	field := r.data[:size]
	r.data = r.data[size:]
	return field
}

func (r *fieldReader) readUint16() uint16 { return binary.BigEndian.Uint16(r.readBytes(2)) }

func (r *fieldReader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }

func (r *fieldReader) readFloat32() float32 { return math.Float32frombits(r.readUint32()) }

func (r *fieldReader) readName(frameType FrameType) string {
	if r.visitName != nil {
		r.visitName()
	}
	if frameType == TypeConfig3 {
		return string(r.readBytes(int(r.readBytes(1)[0])))
	}
	return string(r.readBytes(16))
}

// ParseConfig parses the body of a CFG-2 frame, or the result of a Reassembler
// for CFG-3. The result does not alias body.
func ParseConfig(frameType FrameType, body []byte) (*Config, error) {
	input := &fieldReader{data: body}
	config := &Config{TimeBase: input.readUint32() & (1<<24 - 1)}
	stationCount := int(input.readUint16())
	for len(config.Stations) < stationCount && !input.isTruncated {
		config.Stations = append(config.Stations, input.readStation(frameType))
	}
	config.DataRate = int16(input.readUint16())
	var problem string
	switch {
	case input.isTruncated:
		problem = fmt.Sprintf("it ends within station %d of %d", len(config.Stations), stationCount)
	case len(input.data) > 0:
		problem = fmt.Sprintf("%d bytes follow DATA_RATE", len(input.data))
	case config.TimeBase == 0 || stationCount == 0:
		problem = fmt.Sprintf("TIME_BASE=%d NUM_PMU=%d, expected positive values", config.TimeBase, stationCount)
	case config.DataBytes() > MaxBodyBytes:
		problem = fmt.Sprintf("it describes %d bytes of data, which exceed a frame", config.DataBytes())
	default:
		return config, nil
	}
	return nil, fmt.Errorf("parse configuration of %d bytes: %s", len(body), problem)
}

func (r *fieldReader) readStation(frameType FrameType) Station {
	unknown := float32(math.Inf(1))
	station := Station{Name: r.readName(frameType), IDCode: r.readUint16(), Latitude: unknown, Longitude: unknown}
	if frameType == TypeConfig3 {
		r.readBytes(16) // G_PMU_ID
	}
	station.Format = Format(r.readUint16())
	phasorCount, analogCount, digitalCount := int(r.readUint16()), int(r.readUint16()), int(r.readUint16())
	if 5*(phasorCount+analogCount)+20*digitalCount > len(r.data) { // The minimum size bounds the allocations.
		r.isTruncated = true
		return station
	}
	station.Phasors, station.Analogs, station.Digitals = make([]Phasor, phasorCount), make([]Analog, analogCount), make([][16]string, digitalCount)
	for index := range station.Phasors {
		station.Phasors[index].Name = r.readName(frameType)
	}
	for index := range station.Analogs {
		station.Analogs[index].Name = r.readName(frameType)
	}
	for index := range 16 * digitalCount {
		station.Digitals[index/16][index%16] = r.readName(frameType)
	}
	if frameType == TypeConfig3 {
		r.readConfig3Scales(&station)
	} else {
		r.readConfig2Units(&station)
	}
	r.readBytes(4 * digitalCount) // DIGUNIT
	if frameType == TypeConfig3 {
		station.Latitude, station.Longitude = r.readFloat32(), r.readFloat32()
		r.readBytes(4 + 1 + 4 + 4) // PMU_ELEV, SVC_CLASS, WINDOW, GRP_DLY
	}
	station.NominalFrequency = 60 - 10*float64(r.readUint16()&1)
	station.ChangeCount = r.readUint16()
	return station
}

func (r *fieldReader) readConfig2Units(station *Station) {
	for index := range station.Phasors {
		phasor, unit := &station.Phasors[index], r.readUint32()
		phasor.IsCurrent, phasor.Scale = unit>>24 == 1, identityScale
		if station.Format&FormatFloatPhasors == 0 {
			phasor.Scale = Scale{Multiplier: float64(unit & (1<<24 - 1)), Divisor: 1e5}
		}
	}
	for index := range station.Analogs {
		station.Analogs[index].Scale, station.Analogs[index].UserFactor = identityScale, int32(r.readUint32()<<8)>>8
	}
}

func (r *fieldReader) readConfig3Scales(station *Station) {
	// A factor of 0 would erase a channel, so it is taken as unset.
	readFactor := func() float64 {
		if factor := r.readFloat32(); factor != 0 {
			return float64(factor)
		}
		return 1
	}
	for index := range station.Phasors {
		phasor := &station.Phasors[index]
		phasor.IsCurrent = r.readUint32()>>11&1 == 1
		phasor.Scale, phasor.AngleOffset = Scale{Multiplier: readFactor(), Divisor: 1}, float64(r.readFloat32())
	}
	for index := range station.Analogs {
		station.Analogs[index].Scale = Scale{Multiplier: readFactor(), Offset: float64(r.readFloat32()), Divisor: 1}
	}
}

// The values of CONT_IDX other than the numbers of fragments.
const (
	unfragmented = 0
	lastFragment = 0xFFFF
)

// EncodeConfigFrames returns the frames that carry body, which is an argument of ParseConfig.
func EncodeConfigFrames(frameType FrameType, idCode uint16, body []byte) []byte {
	return Frame{Type: frameType, IDCode: idCode, Body: body}.EncodeAsConfig()
}

// EncodeAsConfig is EncodeConfigFrames for frames that have the time of f.
func (f Frame) EncodeAsConfig() (frames []byte) {
	if f.Version = 1; f.Type != TypeConfig3 {
		return f.AppendTo(nil)
	}
	const fragmentBytes = MaxBodyBytes - 2
	for index, body := uint16(1), f.Body; len(body) > 0; index++ {
		fragment := body[:min(len(body), fragmentBytes)]
		if body = body[len(fragment):]; len(body) == 0 && index == 1 {
			index = unfragmented
		} else if len(body) == 0 {
			index = lastFragment
		}
		f.Version, f.Body = 2, append(binary.BigEndian.AppendUint16(nil, index), fragment...)
		frames = f.AppendTo(frames)
	}
	return frames
}

// maxConfigBytes bounds a reassembled CFG-3 frame.
const maxConfigBytes = 16 << 20

// Reassembler joins the fragments of CFG-3 frames. The zero value is ready.
type Reassembler struct {
	content       []byte
	fragmentCount uint16
}

// Add takes the body of a CFG-3 frame. It returns the argument for ParseConfig
// if the configuration is complete, and otherwise nil. The result is valid until
// the next call, and may alias body.
func (r *Reassembler) Add(body []byte) ([]byte, error) {
	if len(body) < 2 {
		return nil, errors.New("CFG-3 frame has no CONT_IDX")
	}
	index, receivedCount := binary.BigEndian.Uint16(body), r.fragmentCount
	r.fragmentCount = 0
	switch {
	case index == unfragmented:
		return body[2:], nil
	case index == 1:
		r.content = r.content[:0]
	case receivedCount == 0 || index != receivedCount+1 && index != lastFragment:
		return nil, fmt.Errorf("CFG-3 fragment with CONT_IDX=%d follows %d fragments", index, receivedCount)
	case len(r.content)+len(body) > maxConfigBytes:
		return nil, fmt.Errorf("CFG-3 configuration exceeds %d bytes", maxConfigBytes)
	}
	if r.content = append(r.content, body[2:]...); index == lastFragment {
		return r.content, nil
	}
	r.fragmentCount = index
	return nil, nil
}
