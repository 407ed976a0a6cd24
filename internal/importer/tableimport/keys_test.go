package tableimport

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestLongLayoutIsReadWithAnyNamesOrderAndSeparator(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	textIDs, numericIDs := [2]string{"north-1", "PPA:7"}, [2]string{"4", "009"}
	for name, idPairs := range map[string][][2]string{
		"ID": {textIDs, numericIDs}, "DeviceID": {textIDs, numericIDs, {"1.1", "1.10"}, {"7", "A1"}},
		"pmu": {textIDs, numericIDs}, "Station No.": {numericIDs}, "point_tag": {textIDs}, "Channel": {textIDs, numericIDs},
		"Bay Nr": {numericIDs}, "Messstelle": {textIDs}, "Unit": {textIDs, numericIDs},
	} {
		for _, ids := range idPairs {
			for _, rowOrder := range [][]int{{0, 1, 2, 3, 4, 5}, {0, 3, 1, 4, 2, 5}} {
				rows := [][]string{{"Timestamp", name, "f", "v"}}
				for _, index := range rowOrder {
					frequency, voltage := fmt.Sprint(index, ".5"), fmt.Sprint(230+index)
					rows = append(rows, []string{fmt.Sprint("@", index%3), ids[index/3], frequency, voltage})
				}
				columnOrder, separator := random.Perm(4), []string{",", ";", "\t"}[random.IntN(3)]
				fIndex, vIndex := slices.Index(columnOrder, 2), slices.Index(columnOrder, 3)
				columnOrder[min(fIndex, vIndex)], columnOrder[max(fIndex, vIndex)] = 2, 3 // Streams are listed in column order.
				var text strings.Builder
				for _, row := range rows {
					for _, index := range columnOrder {
						text.WriteString(row[index] + separator)
					}
					text.WriteString("|")
				}
				checkPoints(t, text.String(), Options{}, fmt.Sprintf(
					"%[1]s/f 0:0.5 1000:1.5 2000:2.5 %[1]s/v 0:230 1000:231 2000:232 "+
						"%[2]s/f 0:3.5 1000:4.5 2000:5.5 %[2]s/v 0:233 1000:234 2000:235", ids[0], ids[1]))
			}
		}
	}
}

func TestKeyColumnsAreDetected(t *testing.T) {
	for name, test := range map[string][2]string{
		"distinct times":  {"t,Signal,Value|@0,a,1|@1,b,2|@2,a,3", "a 0:1 2000:3 b 1000:2"},
		"later block":     {"t,Device ID,f|@0,4,1|@1,4,2|@2,9,3", "4/f 0:1 1000:2 9/f 2000:3"},
		"IDs as floats":   {"t,PMU,f|@0,4.0,1|@0,10.0,2", "4/f 0:1 10/f 0:2"},
		"skewed clocks":   {"t,PMU ID,f|@0,4,1|@0.1,9,2|@1,4,3", "4/f 0:1 1000:3 9/f 100:2"},
		"one time":        {"t,ID,Value|@0,1,5.5|@0,2,6.5|@0,3,7.5", "1 0:5.5 2 0:6.5 3 0:7.5"},
		"shifted blocks":  {"t,Ort,f|@0,a,1|@2,a,2|@4,a,3|@1,b,4|@3,b,5|@5,b,6", "a/f 0:1 2000:2 4000:3 b/f 1000:4 3000:5 5000:6"},
		"two keys":        {"t,pmu,Größe,Value|@0,1,f,1|@0,1,v,2|@0,2,f,3|@0,2,v,4", "1/f 0:1 1/v 0:2 2/f 0:3 2/v 0:4"},
		"constant device": {"t,Device,Signal,Value|@0,x,f,1|@0,x,v,2", "x/f 0:1 x/v 0:2"},
		"quality":         {"t,Tag,Value,Quality|@0,a,1,192|@0,b,2,0", "a 0:1 a/Quality 0:192 b 0:2 b/Quality 0:0"},
		"unit first":      {"t,Unit,Größe,Value|@0,Hz,f,1|@0,V,v,2", "f 0:1 v 0:2"},
		"query output":    {"name,time,value|'=a/b,@0,1|c,@0,2", "=a/b 0:1 c 0:2"},
		"row IDs and key": {"id,t,Tag,Value|1,@0,a,5|2,@0,b,6|3,@1,a,7", "a/id 0:1 1000:3 a 0:5 1000:7 b/id 0:2 b 0:6"},

		"redundant keys":  {"t,PMU,Tag,Value|@0,7,a,1|@0,9,b,2|@1,7,a,3", "7/a 0:1 1000:3 9/b 0:2"},
		"constant number": {"t,PMU,Signal,Value|@0,7,a,1|@0,7,b,2|@1,7,a,3", "7/a 0:1 1000:3 7/b 0:2"},

		"one device":      {"t,TermID,f|@0,1,5|@1,1,6", "TermID 0:1 1000:1 f 0:5 1000:6"},
		"one signal":      {"t,Signal,Value|@0,a,5|@1,a,6", "Value 0:5 1000:6"},
		"row IDs":         {"ID,t,f|17,@0,5|19,@1,6|20,@2,7", "ID 0:17 1000:19 2000:20 f 0:5 1000:6 2000:7"},
		"integer signal":  {"t,Signal,f|@0,4,5|@1,9,6|@2,4,7", "Signal 0:4 1000:9 2000:4 f 0:5 1000:6 2000:7"},
		"noisy integers":  {"t,Phase,f|@0,1,|@0,2,|@1,3,|@1,4,|@2,5,|@2,1,7", "Phase 0:1 0:2 1000:3 1000:4 2000:5 2000:1 f 2000:7"},
		"named events":    {"t,Name,f|@0,start,1|@1,sag,2", "f 0:1 1000:2"},
		"changing text":   {"t,Breaker,f|@0,open,5|@1,closed,6|@2,open,7", "f 0:5 1000:6 2000:7"},
		"sparse tag":      {"t,f,Tag|@0,1,|@1,2,sag|@2,3,|@3,4,swell|@4,5,", "f 0:1 1000:2 2000:3 3000:4 4000:5"},
		"flagged repeats": {"t,Status,f|@0,0,1|@1,0,2|@0,8,3|@1,8,4", "Status 0:0 1000:0 0:8 1000:8 f 0:1 1000:2 0:3 1000:4"},
	} {
		t.Run(name, func(t *testing.T) { checkPoints(t, test[0], Options{}, test[1]) })
	}
}

func TestUndecidedKeyColumnIsNamedAndFlagsDecideIt(t *testing.T) {
	const text = "t,Gerät,f|@0,4,1.5|@0,9,2.5|@1,4,3.5|@1,9,4.5"
	checkError(t, text, Options{}, `--key-column "Gerät", and otherwise --wide`)
	checkPoints(t, text, Options{KeyColumns: []string{"Gerät"}}, "4/f 0:1.5 1000:3.5 9/f 0:2.5 1000:4.5")
	checkPoints(t, text, Options{IsWide: true}, "Gerät 0:4 0:9 1000:4 1000:9 f 0:1.5 0:2.5 1000:3.5 1000:4.5")
	checkError(t, text, Options{KeyColumns: []string{"x"}}, `--key-column "x": the header on line 1 has no such column`)
	checkError(t, "t,ID,f|@0,1,1|@1,2,1|@2,3,1|@3,1,1|@4,2,1|@5,3,1", Options{}, `column "ID" can describe one device or distinguish several`)
	checkError(t, "t,Tag,Value|@0,a,1|@0,b,2|@1,,3", Options{}, `line 4: the key column "Tag" is blank`)
	checkError(t, "t,Tag,Value|@0,a,1|@0,S\xfcd,2", Options{}, "--encoding")
}

func TestColumnOfStatesDoesNotSplitTheStreams(t *testing.T) {
	for _, text := range []string{
		"t,Relay,Value|@0,CLOSED,5|@1,OPEN,6|@2,CLOSED,7|@3,CLOSED,8",
		"t,PMU,Value|@0,Locked,5|@1,Locked,6|@2,Unlocked,7|@3,Locked,8",
		"t,Sensor,Value|@0,OK,5|@1,OK,6|@2,E17,7|@3,OK,8",
		"t,Trend,Value|@0,up,5|@1,down,6|@2,up,7|@3,down,8",
		"t,Clock Source,Value|@0,GPS,5|@1,PTP,6|@2,GPS,7|@3,PTP,8",
	} {
		checkPoints(t, text, Options{}, "Value 0:5 1000:6 2000:7 3000:8")
	}
	checkPoints(t, "t,Signal,Value|@0,high,5|@0,low,6|@1,high,7|@1,low,8", Options{}, "high 0:5 1000:7 low 0:6 1000:8")
}

func TestAmbiguousKeyWithoutOverlappingTimesIsAnError(t *testing.T) {
	for name, text := range map[string]string{
		"Station":     "t,Station,f|@0,410,5|@1,410,6|@2,412,7|@3,410,8",
		"Tag":         "t,Tag,f|@0,before,5|@1,before,6|@2,after,7|@3,after,8",
		"Measurement": "t,Measurement,f|@0,M1,5|@1,M2,6|@2,M3,7",
	} {
		checkError(t, text, Options{}, fmt.Sprintf("--key-column %q, and otherwise --wide", name))
	}
	checkPoints(t, "t,Station,f|@0,a,5|@1,a,6|@2,b,7", Options{}, "a/f 0:5 1000:6 b/f 2000:7")
}

func TestStatusSignalHasItsOwnRadix(t *testing.T) {
	const text = "t,Signal,Value|@0,f,50.5|@0,north status,21e0"
	checkError(t, text, Options{}, `--radix "north status=16"`)
	checkPoints(t, text, Options{Radixes: map[string]int{"north status": 16}}, "f 0:50.5 north status 0:8672")
}

func TestSignalsGetTheirOwnUnits(t *testing.T) {
	reader, err := NewCSVReader(strings.NewReader(expandFile("t,Signal,Value,Unit|@0,f,1,Hz|@0,v [kV],2,|@0,i,3,A")), Options{})
	if err != nil {
		t.Fatal(err)
	}
	batch, err := reader.Read()
	runs := batch.Runs
	if err != nil || len(runs) != 3 || runs[0].Unit != "Hz" || runs[1].Unit != "kV" || runs[2].Unit != "A" {
		t.Errorf("actual %+v, %v, expected the units Hz, kV and A", runs, err)
	}
}

func TestDeviceThatStartsAfterTheSampleIsFoundOrStopsTheImport(t *testing.T) {
	const blockRowCount = 2 * sampleRowCount
	padding := strings.Repeat(" ", sampleBytes/blockRowCount)
	var rows strings.Builder
	for index := range blockRowCount + 100 {
		fmt.Fprintf(&rows, "%d,%d,0.5%s\n", noon+int64(index%blockRowCount), 4+index/blockRowCount, padding)
	}
	text := "t,DeviceID,f\n" + rows.String()
	_, summary, err := readStreams(text, Options{File: io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))})
	if err != nil || summary.Streams != 2 || summary.Points != blockRowCount+100 {
		t.Errorf("a seekable file gave %+v, %v, expected %d points in 2 streams", summary, err, blockRowCount+100)
	}
	checkError(t, text, Options{}, `line 2002: column "DeviceID" changes from "4" to "5"`)
	checkError(t, "t,Gerät,f\n"+rows.String(), Options{}, `line 2002: the time does not advance and column "Gerät" changes`)
}

func TestMoreSignalsThanSampleRowsAreRead(t *testing.T) {
	const signalCount = 3 * sampleRowCount
	var text strings.Builder
	text.WriteString("t,ID,Value\n")
	for index := range 2 * signalCount {
		fmt.Fprintf(&text, "%d,%d,0.5\n", noon+int64(index/signalCount), index%signalCount)
	}
	_, summary, err := readStreams(text.String(), Options{})
	if err != nil || summary.Streams != signalCount || summary.Points != 2*signalCount {
		t.Errorf("actual %+v, %v, expected 2 points in each of %d streams", summary, err, signalCount)
	}
}

func TestPossibleKeyOfRowsWithDistinctTimesIsAnError(t *testing.T) {
	for _, name := range []string{"BusID", "Address", "Bus", "Feeder No", "transformer_id"} {
		for _, rows := range []string{"|@0,101,1.5|@0.1,205,2.5|@1,101,3.5|@1.1,205,4.5", "|@0,101,1.5|@1,101,2.5|@2,205,3.5|@3,205,4.5"} {
			checkError(t, "t,"+name+",f"+rows, Options{}, fmt.Sprintf("--key-column %q, and otherwise --wide", name))
		}
	}
	checkPoints(t, "t,Grid,f|@0,1,5|@1,1,6|@2,2,7|@3,2,8", Options{}, "Grid 0:1 1000:1 2000:2 3000:2 f 0:5 1000:6 2000:7 3000:8")
}

func TestNumberedSignalsWithDistinctTimesAreNotMerged(t *testing.T) {
	checkError(t, "t,Signal,Value|@0,1,230.5|@1,1,230.5|@2,2,50.5|@3,2,50.5", Options{}, `--key-column "Signal", and otherwise --wide`)
	checkError(t, "t,Channel,Value|@0,1.1,230.5|@1,1.2,50.5|@2,1.1,230.5|@3,1.2,50.5", Options{}, `--key-column "Channel", and otherwise --wide`)
	checkPoints(t, "t,Channel,Value|@0,1.1,1.5|@0,1.2,2.5|@1,1.1,3.5|@1,1.2,4.5", Options{}, "1.1 0:1.5 1000:3.5 1.2 0:2.5 1000:4.5")
	checkPoints(t, "t,Signal,Value|@0,0.5,1.5|@1,0.7,2.5|@2,0.6,3.5", Options{}, "Signal 0:0.5 1000:0.7 2000:0.6 Value 0:1.5 1000:2.5 2000:3.5")
}

func TestMeasurementsUnderTheNameOfADeviceAreNoKeys(t *testing.T) {
	checkError(t, "t,Value,PMU|@0,1.5,50.01|@1,2.5,50.02|@2,3.5,50.01|@3,4.5,50.03|@4,5.5,50.04", Options{}, `--key-column "PMU", and otherwise --wide`)
	checkPoints(t, "t,PMU,Value|@0,1.1,1.5|@0,1.2,2.5|@1,1.1,3.5|@1,1.2,4.5", Options{}, "1.1 0:1.5 1000:3.5 1.2 0:2.5 1000:4.5")
}

func TestUncertainKey(t *testing.T) {
	for name, test := range map[string]struct{ column, text, keyed string }{
		"skewed clocks":    {"PMU", "t,PMU,f|@0,4,1|@0.1,9,2|@1,4,3", "4/f 0:1 1000:3 9/f 100:2"},
		"alternating text": {"Ort", "t,Ort,Value|@0,a,1|@1,b,2|@2,a,3|@3,b,4", "a 0:1 2000:3 b 1000:2 3000:4"},
		"blocks of text":   {"Ort", "t,Ort,f|@0,a,1|@1,a,2|@2,b,3", "a/f 0:1 1000:2 b/f 2000:3"},
		"numbered channel": {"Channel", "t,Channel,f|@0,4,1.5|@1,9,2.5|@2,4,3.5|@3,9,4.5", "4/f 0:1.5 2000:3.5 9/f 1000:2.5 3000:4.5"},
	} {
		t.Run(name, func(t *testing.T) {
			checkError(t, test.text, Options{}, fmt.Sprintf("--key-column %q, and otherwise --wide", test.column))
			checkPoints(t, test.text, Options{KeyColumns: []string{test.column}}, test.keyed)
		})
	}
	t.Run("late text", func(t *testing.T) {
		padding := strings.Repeat(" ", sampleBytes/sampleRowCount)
		checkError(t, "t,Ort,f"+formatRows(2*sampleRowCount, "%d,a,0.5"+padding)+"|1706709999,b,0.5", Options{}, `--key-column "Ort"`)
	})
}

func TestRoundedTimes(t *testing.T) {
	text := "t,f"
	for index := range 30 {
		text += fmt.Sprintf("|@%d,49.%d1", index/10, index)
	}
	checkError(t, text, Options{}, `27 of the first 30 rows repeat a time with another value of column "f"`)
	for _, test := range []struct {
		text    string
		options Options
	}{
		{text, Options{IsWide: true}},
		{"t,f" + formatRows(30, "%d,0.5") + formatRows(30, "%d,0.5"), Options{}},
		{"t,f,g" + formatRows(30, "%d,0.5,") + formatRows(30, "%d,,1.5"), Options{}},
	} {
		if _, err := readAll(expandFile(test.text), test.options); err != nil {
			t.Errorf("file %.60q gave %v, expected no error", test.text, err)
		}
	}
}

func TestKeySpellings(t *testing.T) {
	const rows = "t,Station,f|@0,%[1]s,1|@0,South,5|%[3]s@1,%[2]s,2|@2,%[1]s,3"
	for name, padding := range map[string]string{"one chunk": "", "two chunks": strings.Repeat(strings.Repeat(" ", chunkBytes/10)+"|", 11)} {
		t.Run(name, func(t *testing.T) {
			for _, other := range []string{"NORTH 1", "North 1.", "Ｎｏｒｔｈ 1", "North\u200b 1", "North\u00a01", "north_1", "Nörth-1"} {
				text := fmt.Sprintf(rows, "North 1", other, padding)
				checkError(t, text, Options{}, `differs only in spelling from "North 1" on line 2`)
				checkPoints(t, text, Options{SimilarKeys: MergeKeys}, "North 1/f 0:1 1000:2 2000:3 South/f 0:5")
				checkPoints(t, text, Options{SimilarKeys: DistinctKeys}, "North 1/f 0:1 2000:3 South/f 0:5 "+other+"/f 1000:2")
			}
			for _, mode := range []SimilarKeys{"", MergeKeys, DistinctKeys} {
				checkPoints(t, fmt.Sprintf(rows, "Süd", "Su\u0308d", padding), Options{SimilarKeys: mode}, "Süd/f 0:1 1000:2 2000:3 South/f 0:5")
			}
		})
	}
	t.Run("different keys", func(t *testing.T) {
		for _, pair := range [][2]string{{"V+", "V-"}, {"V", "V-"}, {"a1.1", "a11"}, {"A/B", "AB"}, {"-5x", "5x"}} {
			checkPoints(t, fmt.Sprintf(rows, pair[0], pair[1], ""), Options{}, pair[0]+"/f 0:1 2000:3 South/f 0:5 "+pair[1]+"/f 1000:2")
		}
	})
}

func TestChangingAttributeIsNoKey(t *testing.T) {
	for name, cells := range map[string][2]string{
		"Weekday": {"Monday", "Tuesday"}, "Tariff": {"T1", "T2"}, "Weather": {"Sunny", "Rain"}, "Wind Direction": {"N", "SW"}, "PF": {"Lead", "Lag"},
	} {
		checkPoints(t, fmt.Sprintf("t,%s,f|@0,%s,1|@1,%[2]s,2|@2,%s,3|@3,%[2]s,4", name, cells[0], cells[1]), Options{}, "f 0:1 1000:2 2000:3 3000:4")
	}
	checkPoints(t, "t,Tap No,f|@0,7,1|@1,7,2|@2,8,3", Options{}, "Tap No 0:7 1000:7 2000:8 f 0:1 1000:2 2000:3")
	checkPoints(t, "t,Tariff,f|@0,T1,1|@0,T2,2|@1,T1,3|@1,T2,4", Options{}, "T1/f 0:1 1000:3 T2/f 0:2 1000:4")
}
