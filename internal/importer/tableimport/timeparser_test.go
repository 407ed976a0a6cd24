package tableimport

import (
	"fmt"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/textformat"
)

func TestFormsOfTimesGiveTheSamePoints(t *testing.T) {
	origin1904 := time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	const eastRows = "|2024-01-31 20:00:00.5,1|2024-01-31 20:00:01,2"
	for text, options := range map[string]Options{
		"Timestamp,a|638422992005000000,1|638422992010000000,2": {},
		"a;Ticks|1;638422992005000000|2;638422992010000000":     {TimeUnit: Tick},
		"t,a|5000000,1|10000000,2":                              {TimeUnit: Tick, TimeOrigin: new(noon)},
		"t,a|3789547200.5,1|3789547201,2":                       {TimeOrigin: &origin1904},

		"Time (UTC+08:00),a" + eastRows:        {},
		"Time (+8),a" + eastRows:               {},
		"Zeit GMT+8,a" + eastRows:              {},
		"Local time [+0800],a" + eastRows:      {},
		"Date/Time Asia/Shanghai,a" + eastRows: {},
		"Time,a|UTC+8,V" + eastRows:            {},
		"Time zone: UTC+8|Time,a" + eastRows:   {},
		"Time (CST),a" + eastRows:              {Location: time.FixedZone("", 8*3600)},
		"t,Time zone,a|@0.5,UTC,1|@1,Z,2":      {},
		"Time (UTC),a|@0.5,1|@1,2":             {},
		"Time (EST),a|@0.5Z,1|@1+00:00,2":      {},

		"Date,Time (UTC-3:30),a|2024-01-31,08:30:00.5,1|2024-01-31,08:30:01,2":       {},
		"t,UTC offset,a|2024-01-31 13:00:00.5,+01:00,1|2024-01-31 14:00:01,+02:00,2": {},

		"Date,Time,Milliseconds,a|2024-01-31,12:00:00,500,1|2024-01-31,12:00:01,000,2": {},
		"usec;a;t|500000;1;1706702400|0;2;1706702401":                                  {},
		"t,Nanos,a|@0,500000000,1|@1,0,2":                                              {},
		"t,Fraction,a|@0,0.5,1|@1,0.0,2":                                               {Subsecond: &Subsecond{Column: "Fraction"}},
		"SOC,FRACSEC,a|1706702400,8388608,1|1706702401,0,2":                            {Subsecond: &Subsecond{Column: "FRACSEC", Last: 1<<24 - 1}},

		"t,a|31-01-2024 12:00:00:500,1|31-01-2024 12:00:01:000,2": {},
		"t,a|2024/01/31 13:00:00:500000+01:00,1|@1:000000,2":      {},
		"Date,Time,a|01/31/24,12:00:00.5,1|1/31/24,12:00:01 PM,2": {},
		"t,a|31-Jan-24 12:00:00.5,1|31-JAN-24 12:00:01,2":         {},
		"t,a|31.01.24 12:00:00.5,1|31.01.24 12:00:01,2":           {DateOrder: textformat.DayFirst},
		"t,a|24/01/31 12:00:00.5,1|24/01/31 12:00:01,2":           {DateOrder: textformat.YearFirst},
	} {
		checkPoints(t, text, options, "a 500:1 1000:2")
	}
}

func TestAmbiguousTimesGetAnErrorThatNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"t,a|3789547200.5,1":                       "in the future, on 2090-01-31; pass --time-origin",
		"t,a|3915691200500,1":                      "in the future",
		"Time (EST),a|@0,1":                        "--time-zone",
		"time_pst,a|@0,1":                          "--time-zone",
		"Local Time,a|@0,1":                        "--time-zone",
		"Time (UTC+5.5),a|@0,1":                    "--time-zone",
		"t,TZ,a|@0,Berlin,1":                       "--time-zone",
		"Time zone,(UTC+01:00) Amsterdam|t,a|@0,1": "--time-zone",
		"t,Sample No,a|@0,1,5|@0,2,6":              "--subsecond",
		"t,n,a|@0,0,1|@0,500,1|@1,1,1|@1,501,1":    `--subsecond "n=`,
		"t,TZ,a|@0,CET,1":                          "--time-zone",
		"t,a|@0:12,1":                              "fewer than 3 digits",
		"t,a|2024-01-31 12:00:60,1":                "a leap second is at 23:59:60 UTC",
		"t,a|31/01/24 12:00,1":                     "--date-order year-first",
		"Timestamps,a|41:07.0,1":                   `line 2: the time "41:07.0" has no date or hour`,
		"Date,Time,a|2024-01-31,11:07.0,1":         "has no date or hour",
		"a;Zeit|1;10:41:07":                        `line 2: the time "10:41:07" has no date`,
		"t,Sample,a|@0,1,5|@0,2,6|@0,3,7":          `--subsecond "Sample=FIRST..LAST"`,
		"t,Seq,a|@0,7,5|@0,8,6|@1,9,7":             `--subsecond "Seq=FIRST..LAST"`,
		"t,FRACSEC,a|@0,0,5|@0,500000,6":           `--subsecond "FRACSEC=FIRST..LAST"`,
		"t,ms,a|@0,0,5|@0,500,6|@0,1000,7":         `line 4: "1000" in column "ms"`,
		"t,Second,a|@0,0,5|@0,1,6|@0,2,7":          `differ in column "Second"`,
		"Time,a,Time2,b|@0,1,@5,2|@1,3,,4":         "line 3",
		"Time,Value,Time,Value|@0,1.5,@5,2.5":      "both named",
	} {
		checkError(t, text, Options{}, expected)
	}
	checkError(t, "When,a|41:07.0,1", Options{TimeColumn: "When"}, "has no date or hour")
}

func TestLaterRowInAnotherUnitOfTimeIsRefused(t *testing.T) {
	for _, text := range []string{
		"t,a|1706702400000,1|1706702401,2", "t (us),a|1706702400000000,1|1706702401000,2", "t,a|1706702400000000000,1|638422992010000000,2",
	} {
		checkError(t, text, Options{}, "another unit than the first row")
	}
	checkError(t, "t,a|1706702400000,1|1706702401,2", Options{TimeOrigin: new(int64(0))}, "another unit than the first row")
	checkPoints(t, "t,a|1706702400000,1|1706702401,2", Options{TimeUnit: time.Millisecond}, "a 0:1 -1.704995697599e+12:2")
}

func TestMeasurementWithTheNameOfATimeUnitIsNotAddedToTheTimes(t *testing.T) {
	checkPoints(t, "t,m/s,a|@0,5,1|@1,7,2", Options{}, "m/s 0:5 1000:7 a 0:1 1000:2")
	checkPoints(t, "t,US,EU|@0,60.01,50|@1,59.99,49", Options{}, "US 0:60.01 1000:59.99 EU 0:50 1000:49")
	checkError(t, "t,ms,a|@0,31,1|@1,12,2", Options{}, `--subsecond "ms=0..999", and otherwise --wide`)
	checkError(t, "t,Fraction,a|@0,0.5,1|@1,0.0,2", Options{}, `--subsecond "Fraction=0..0", and otherwise --wide`)
	checkPoints(t, "t,ms,a|@0,0,1|@0,500,2|@1,0,3", Options{}, "a 0:1 500:2 1000:3")
	checkPoints(t, "t,Fraction,a|@0,0.0,1|@0,0.5,2|@1,0.0,3", Options{}, "a 0:1 500:2 1000:3")
}

func TestNanosecondsOf1990AreNotTicksIfTheUnitIsStated(t *testing.T) {
	const timestamp = 638422992000000000
	expected := fmt.Sprintf("a %v:1", float64(timestamp-noon)/1e6)
	checkPoints(t, fmt.Sprintf("t (ns),a|%d,1", timestamp), Options{}, expected)
	checkPoints(t, fmt.Sprintf("t,a|%d,1", timestamp), Options{TimeUnit: time.Nanosecond}, expected)
}

func TestSampleNumbersDivideTheSecond(t *testing.T) {
	for _, test := range []struct {
		text      string
		subsecond Subsecond
		expected  string
	}{
		{"t,SampleNumber,a|@0,3,1|@0,4,2|@1,1,3|@1,2,4", Subsecond{Column: "SampleNumber", First: 1, Last: 4}, "a 500:1 750:2 1000:3 1250:4"},
		{"Index,t,ConvNum|5,@0,2|6,@0,3|7,@1,1|8,@1,2", Subsecond{Column: "ConvNum", First: 1, Last: 3}, "Index 333.333333:5 666.666667:6 1000:7 1333.333333:8"},
		{"frame_no;a;t|0,0;1;@0|1,0;2;@0|0,0;3;@1", Subsecond{Column: "frame_no", Last: 1}, "a 0:1 500:2 1000:3"},
		{"t,Sample,FDR,a|@0,1,7,1|@0,1,8,2|@0,2,7,3|@0,2,8,4|@1,1,7,5", Subsecond{Column: "Sample", First: 1, Last: 2}, "7/a 0:1 500:3 1000:5 8/a 0:2 500:4"},
	} {
		checkError(t, test.text, Options{}, fmt.Sprintf("numbers %d..%d; if it divides the second, pass --subsecond", test.subsecond.First, test.subsecond.Last))
		checkPoints(t, test.text, Options{Subsecond: &test.subsecond}, test.expected)
	}
	checkError(t, "t,Sample,FDR,a|@0,1,7,1|@0,2,7,3", Options{KeyColumns: []string{"FDR"}}, "--subsecond")
	checkPoints(t, "t,Sample,a|@0,1,5|@1,2,6", Options{}, "Sample 0:1 1000:2 a 0:5 1000:6")
	checkPoints(t, "t,ms,a|@0.5,500,5", Options{}, "ms 500:500 a 500:5")
	subsecond, err := ParseSubsecond("n=1..10")
	if err != nil {
		t.Fatal(err)
	}
	checkPoints(t, "t,n,a|@0,1,5|@0,2,6", Options{Subsecond: subsecond}, "a 0:5 100:6")
}

func TestLeapSecondHasTheTimeThatTheCollectorGivesIt(t *testing.T) {
	const midnight, leapPending = 1483228800, 1 << 4
	expected := new(c37118.Clock).ConvertTime(c37118.Frame{Seconds: midnight, Fraction: 33, TimeQuality: leapPending}, 1000)
	for _, text := range []string{
		"t,a|2016-12-31 23:59:60.033,1", "t,a|2017-01-01T05:29:60.033+05:30,1",
		"t (UTC-5),a|12/31/2016 6:59:60:033 PM,1", "Date,Time,msec,a|2016-12-31,23:59:60,33,1",
	} {
		_, summary, err := readStreams(expandFile(text), Options{})
		if err != nil || summary.First != expected {
			t.Errorf("file %q has the time %d, %v, expected %d", text, summary.First, err, expected)
		}
	}
}

func TestEachSeriesUsesItsOwnTimeColumn(t *testing.T) {
	for _, header := range []string{
		"Time,North,Time2,South", "t,North,t,South", "North Time UTC,North,South Time UTC,South", "X_1,North,X_2,South",
	} {
		checkPoints(t, header+"|@0,1,@5,2|@1,3,,|,,@6,4", Options{}, "North 0:1 1000:3 South 5000:2 6000:4")
	}
	checkPoints(t, "time,a,time.1,b|1706702400,1,1706702405,2", Options{}, "a 0:1 b 5000:2")
	checkPoints(t, "Date,Time,a,Date,Time,b|2024-01-31,12:00:00,1,2024-01-31,12:00:05,2", Options{}, "a 0:1 b 5000:2")
	checkPoints(t, "Time,a,Received,b|@0,1,@5,2", Options{}, "a 0:1 b 0:2")
	checkPoints(t, "Timestamp (ns),Human-Readable Time (UTC),a|1706702400000000000,@0,1", Options{}, "a 0:1")
}
