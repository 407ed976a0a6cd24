package publisher

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// ticksPerFrame makes the time of each frame a whole number of units of TIME_BASE, which has 24 bits.
	ticksPerFrame = 1 << 16
	// idCodeCount is the number of IDCODE values that are not reserved.
	idCodeCount = math.MaxUint16 - 1
)

// layout describes the frames of one output. It is immutable while they are served.
type layout struct {
	idCode   uint16
	rate     int64
	stations []*station
	// columns has the fields that have a stream, and ids has their streams.
	columns []field
	ids     []series.StreamID
	// columnEnds has the end of the columns of each station.
	columnEnds []int
	// emptyBody is the body of a data frame without any value.
	emptyBody []byte
	// configBodies lacks the frame types that the configuration does not fit.
	configBodies map[c37118.FrameType][]byte
	// fingerprint is a hash of all that gives the values of a data frame their meaning.
	fingerprint uint64
	// The frames that are sent before announcementEnd have configChangeStatus.
	announcementEnd time.Time
}

func buildLayout(output *Output, groups []streamGroup) (*layout, error) {
	l := &layout{idCode: output.IDCode, rate: int64(output.Rate)}
	for _, group := range groups {
		described, err := describeStation(group)
		if err != nil {
			return nil, err
		}
		l.addStation(described)
	}
	if len(l.emptyBody) > c37118.MaxBodyBytes {
		return nil, fmt.Errorf("the data of %d stations has %d bytes, and a frame holds %d; divide them among several outputs",
			len(groups), len(l.emptyBody), c37118.MaxBodyBytes)
	}
	l.assignIdentities()
	l.assignNominalFrequencies()
	l.fingerprint = l.computeFingerprint()
	l.configBodies = map[c37118.FrameType][]byte{c37118.TypeConfig3: l.encodeConfig(c37118.TypeConfig3, c37118.Config3NameBytes)}
	if body := l.encodeConfig(c37118.TypeConfig2, c37118.Config2NameBytes); len(body) <= c37118.MaxBodyBytes {
		l.configBodies[c37118.TypeConfig1], l.configBodies[c37118.TypeConfig2] = body, body
	} else if output.ConfigFrame != 3 {
		return nil, fmt.Errorf("the CFG-2 of %d stations has %d bytes, and a frame holds %d; divide them among several outputs, "+
			"or set config_frame = 3 if the receivers support it", len(groups), len(body), c37118.MaxBodyBytes)
	}
	return l, nil
}

func (l *layout) addStation(added *station) {
	const absentFloat = 0x7FC00000 // NaN
	for index := range added.fields {
		column := &added.fields[index]
		if column.position = len(l.emptyBody); column.kind == floatField {
			l.emptyBody = binary.BigEndian.AppendUint32(l.emptyBody, absentFloat)
		} else {
			l.emptyBody = append(l.emptyBody, 0, 0)
		}
		if column.stream.Name != "" {
			l.columns, l.ids = append(l.columns, *column), append(l.ids, column.stream.ID)
		}
	}
	l.stations, l.columnEnds = append(l.stations, added), append(l.columnEnds, len(l.columns))
}

// assignIdentities gives each station the name and the IDCODE of its device, unless another station has the same.
// The replacements derive from its directory, so that they do not pass to another station when the selection changes.
func (l *layout) assignIdentities() {
	nameCounts, idCodeCounts := map[string]int{"": 1}, map[uint16]int{0: 1, math.MaxUint16: 1}
	for _, s := range l.stations {
		if idCode, err := strconv.ParseUint(s.tags["id_code"], 10, 16); err == nil {
			s.config.IDCode = uint16(idCode)
		}
		s.config.Name = s.tags["station"]
		nameCounts[s.config.Name]++
		idCodeCounts[s.config.IDCode]++
	}
	finalNameCounts := map[string]int{}
	for _, s := range l.stations {
		if nameCounts[s.config.Name] > 1 {
			s.config.Name = strings.TrimRight(s.directory, "/:")
		}
		if idCodeCounts[s.config.IDCode] > 1 {
			for hash := xxhash.Sum64String(s.directory); idCodeCounts[s.config.IDCode] > 0; hash++ {
				s.config.IDCode = uint16(1 + hash%idCodeCount)
			}
			idCodeCounts[s.config.IDCode] = 1
		}
		finalNameCounts[s.config.Name]++
	}
	for _, s := range l.stations {
		if finalNameCounts[s.config.Name] > 1 {
			s.config.Name += fmt.Sprint("#", s.config.IDCode)
		}
	}
}

// encodeConfig shortens names to nameBytes. CFGCNT derives from the fingerprint, so that it also shows a change across a restart.
func (l *layout) encodeConfig(frameType c37118.FrameType, nameBytes int) []byte {
	config := c37118.Config{TimeBase: uint32(l.rate * ticksPerFrame), DataRate: int16(l.rate), Stations: make([]c37118.Station, len(l.stations))}
	var stationNames []*string
	for index, s := range l.stations {
		encoded := &config.Stations[index]
		*encoded = s.config
		encoded.ChangeCount = uint16(l.fingerprint)
		encoded.Phasors, encoded.Analogs, encoded.Digitals = slices.Clone(encoded.Phasors), slices.Clone(encoded.Analogs), slices.Clone(encoded.Digitals)
		var channelNames []*string
		for index := range encoded.Phasors {
			channelNames = append(channelNames, &encoded.Phasors[index].Name)
		}
		for index := range encoded.Analogs {
			channelNames = append(channelNames, &encoded.Analogs[index].Name)
		}
		for index := range 16 * len(encoded.Digitals) {
			channelNames = append(channelNames, &encoded.Digitals[index/16][index%16])
		}
		shortenNames(channelNames, nameBytes, keepStart, keepEnd)
		stationNames = append(stationNames, &encoded.Name)
	}
	shortenNames(stationNames, nameBytes, keepEnd, keepStart) // The end of a prefix differs most between stations.
	return config.Encode(frameType)
}
