package tableimport

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

func TestStatedZoneIsAppliedOrRefused(t *testing.T) {
	for _, header := range []string{
		"Time (WIB),a", "Time [ART],a", "time_ict,a", "Time (Berlin),a", "Time,a|PKT,V", "# Time zone: CAT|t,a", "All times are local|t,a",
	} {
		checkError(t, header+"|@0,1", Options{}, "--time-zone")
	}
	for _, header := range []string{"# Time zone: UTC+8|t,a", "t,a|# TZ: +08:00", "# Times in Asia/Shanghai|t,a"} {
		checkPoints(t, header+"|2024-01-31 20:00,1|"+header+"|2024-01-31 20:00:01,2", Options{}, "a 0:1 1000:2")
	}
	for _, header := range []string{"Time (ISO),a", "Time (yyyy-mm-dd hh:mm:ss),a", "Time [ms],a", "# Times in order|t,a"} {
		checkPoints(t, header+"|@0,1", Options{}, "a 0:1")
	}
	checkError(t, "t,a|@0,1|# Time zone: UTC+8|@1,2", Options{SkipInvalid: true}, "may change the time zone")
}

func TestZoneAppliesToNumericTimesOrIsRefused(t *testing.T) {
	chicago, err := LoadZone("America/Chicago")
	require.NoError(t, err)
	serial := Options{TimeUnit: 24 * time.Hour, TimeOrigin: new(time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC).UnixNano())}
	checkPoints(t, "Time (UTC-6),a|45322.25,1", serial, "a 0:1")
	serial.Location = chicago
	checkPoints(t, "t,a|45322.25,1", serial, "a 0:1")
	checkError(t, "t,a|45599.0625,1", serial, "daylight saving")
	checkPoints(t, "t (s),a|0.5,1", Options{TimeOrigin: new(noon - int64(6*time.Hour)), Location: chicago}, "a 500:1")
	checkPoints(t, "t,a|638422776000000000,1", Options{Location: chicago}, "a 0:1")
	checkError(t, "Time zone: UTC-6|t,a|638422776000000000,1", Options{}, "--time-zone")
	checkError(t, "t,a|1706702400,1", Options{Location: chicago}, "--time-zone does not apply")
}

func TestStatedFormOfTimesIsAppliedOrRefused(t *testing.T) {
	checkError(t, "Time (us),a|1706702400,1", Options{}, "not a Unix time in the unit")
	checkError(t, "GPS Time,a|1390737618,1", Options{}, "from 1970 or from 1980")
	checkError(t, "GPS Time,a|1390737618,1", Options{TimeUnit: time.Second}, "from 1970 or from 1980")
	checkError(t, "t,a|@0,1", Options{TimeUnit: time.Second}, "do not apply")
	checkError(t, "t,a|1706702400,1", Options{DateOrder: textformat.DayFirst}, "does not apply")
	checkPoints(t, "t,a|02.01.2024 12:00,1", Options{DateOrder: textformat.MonthFirst}, "a 8.64e+07:1")
}

func TestTextThatChangesNoZoneIsAccepted(t *testing.T) {
	for _, comment := range []string{"# All times are in UTC|", "# Time zone: UTC"} {
		checkPoints(t, "t,a|@0,1|"+comment, Options{}, "a 0:1")
		checkError(t, "Time (UTC+8),a|2024-01-31 20:00,1|"+comment, Options{}, "may change the time zone")
	}
	for _, name := range []string{"Time (seconds since start)", "Time (s from trigger)", "Time (offset)"} {
		checkPoints(t, name+",a|1,1", Options{TimeOrigin: new(noon), TimeUnit: time.Second}, "a 1000:1")
	}
	for name, isAccepted := range map[string]bool{"Etc/UTC": true, "GMT": true, "+00:00": true, "Europe/London": false} {
		location, err := LoadZone(name)
		require.NoError(t, err)
		if isAccepted {
			checkPoints(t, "t,a|1706702400,1", Options{Location: location}, "a 0:1")
		} else {
			checkError(t, "t,a|1706702400,1", Options{Location: location}, "--time-zone does not apply")
		}
	}
}

func TestLocationInTheNameOfTheTimesIsRefused(t *testing.T) {
	for _, name := range []string{"NZ Time", "time_nzt", "TimeNZ", "New Zealand time", "Time AET", "UK time", "Auckland Time", "time_new_york",
		"Beijing Time", "India Time", "Hawaii time", "Pago Pago Time"} {
		checkError(t, name+",a|@0,1", Options{}, "--time-zone")
		checkPoints(t, name+",a|@0,1", Options{Location: time.UTC}, "a 0:1")
	}
	checkError(t, "New York Date,New York Time,a|2024-01-31,12:00:00,1", Options{}, "--time-zone")
	checkError(t, "Auckland Date,Auckland Time,a|2024-01-31,12:00:00,1", Options{}, "--time-zone")
	for _, name := range []string{"Sample Time", "arrival_time", "eventtime", "event_time", "Referenzzeit", "Auckland time UTC"} {
		checkPoints(t, name+",Auckland|@0,1", Options{}, "Auckland 0:1")
	}
}

func TestUnlistedLocationInARemarkOnTheTimesIsRefused(t *testing.T) {
	for _, name := range []string{
		"Time (Wellington)", "Time (St. Louis)", `"Time (Austin, TX)"`, "Time [Winston-Salem]", "Time (dd/mm/yyyy Houston)", "Time (Xi'an)",
		"Time (America/Houston)", "Time in Houston", "Timestamp in São Luís", "Time (AT)", "Time (HT)",
	} {
		checkError(t, name+",a|@0,1", Options{}, "--time-zone")
		checkPoints(t, name+",a|2024-01-31 06:00,1", Options{Location: time.FixedZone("", -6*3600)}, "a 0:1")
	}
}

func TestUnknownWordAboveTimes(t *testing.T) {
	for _, name := range []string{
		"Houston Time", "time_houston", "HoustonTime", "houstontime", "Time - Houston", "Sample time Berlin", "Zeit München", "北京时间", "Ortszeit", "wake_time",
	} {
		checkError(t, name+",a|@0,1", Options{}, "may name their time zone; pass --time-zone")
		checkPoints(t, name+",a|@0,1", Options{Location: time.UTC}, "a 0:1")
		for _, text := range []string{name + ",a|@0Z,1", name + ",a|1706702400,1", "Time zone: UTC|" + name + ",a|@0,1"} {
			checkPoints(t, text, Options{}, "a 0:1")
		}
	}
	for _, header := range []string{
		"Time,a|Houston,V", "Times in Houston|t,a", "Recorded in Central Time|t,a", "Time zone: UTC|Time (Berlin),a",
		"Time (STD),a", "TIME_STD,a", "Time (DT),a", "SCEDTimestamp,a",
	} {
		checkError(t, header+"|@0,1", Options{}, "--time-zone")
	}
	for _, name := range []string{
		"", "t", "ts", "_time", "TIMESTAMP", "DateTime", "Date/Time", "Timestamps", "Sample Time", "created_at", "Houston Time UTC",
		"Time (ISO 8601)", "Time (RFC3339)", "Time (yyyy-MM-ddTHH:mm:ss.fff)", "Time (%Y-%m-%d %H:%M)", "Date (DD-Mon-YYYY)", "Time (AM/PM)",
		"Time (24-Hour)", "Date (Year-Month-Day)", "Time (PMU 1)", "Time in Seconds", "Time (millis)", "Time (nanos)", "Time (sample)",
		"Zeit (TT.MM.JJJJ)", "Zeit (Std:Min)", "Date (Jj/Mm/Aaaa)", "Time (Feeder 1)", "Time (10-Minute Mean)", "Time - Plot 0", "Time in file",
		"PMUTimestamp", "GPSTime", "Sensor Time", "last_changed", "Time Point", "Tidsstempel", "采集时间", "Дата и время", "Time (YYYY-MM-DD HH24:MI:SS)", "DT",
	} {
		checkPoints(t, name+",a|@0,1", Options{}, "a 0:1")
	}
}

func TestUnusualSpellingOfAZoneIsAppliedOrRefused(t *testing.T) {
	for _, header := range []string{"TimestampNZST,a", "TIMENZST,a", "NZSTTime,a", "Time zone,UTC,Temperature,-7|t,a", "Time zone,EST,Temperature:,-7|t,a"} {
		checkError(t, header+"|@0,1", Options{}, "--time-zone")
	}
	for _, header := range []string{"Time (UTC\u20135),a", "Time (\u201105:00),a", "Time zone,-5|t,a", "UTC offset (h),-5|t,a", "Time zone,Bogota,-05:00|t,a"} {
		checkPoints(t, header+"|2024-01-31 07:00,1", Options{}, "a 0:1")
	}
}

func TestTimeOfDayComesFromTheColumnWithThatName(t *testing.T) {
	checkPoints(t, "Date,Duration,Time,a|2024-01-31,00:00:05,12:00:00,1", Options{}, "a 0:1")
}

func TestLaterColumnDoesNotReplaceTheTimeOfDay(t *testing.T) {
	for _, file := range []string{
		"Time,Date,a,Time on|12:00:00,2024-01-31,1,00:05:00", "Date,Start time,a,Time (elapsed)|2024-01-31,12:00:00,1,00:05:00",
		"Date,Clock,t,a|2024-01-31,12:00:00,00:00:00,1", "Time,Date,Duration,a|12:00:00,2024-01-31,00:00:05,1",
	} {
		checkPoints(t, file, Options{}, "a 0:1")
	}
	const file = "Date,Time NZDT,Time UTC,a|2024-02-01,01:00:00,12:00:00,1"
	checkError(t, file, Options{}, "--time-zone")
	checkPoints(t, file, Options{Location: time.FixedZone("", 13*3600)}, "a 0:1")
	checkError(t, "Date,Heure,UTC,a|2024-02-01,00:30:00,23:30:00,1", Options{}, `the columns "Heure" and "UTC"`)
	checkError(t, "Date,Response time,Time,a|2024-01-31,00:00:05,12:00:00,1", Options{}, `the columns "Response time" and "Time"`)
}

func TestDashBeforeARemarkIsNoOffset(t *testing.T) {
	for _, header := range []string{
		"Time (UTC \u2013 10 min average),a", "Time (UTC - 1 hour average),a", "All times are in UTC\u20145-minute averages|t,a", "Time zone: UTC \u2013 12/01/2024|t,a",
	} {
		checkError(t, header+"|@0,1", Options{}, "--time-zone")
	}
	for _, header := range []string{"Time (UTC \u2013 5),a", "Time (UTC - 5 hours),a", "Time zone: UTC\u20135 Lima|t,a"} {
		checkPoints(t, header+"|2024-01-31 07:00,1", Options{}, "a 0:1")
	}
}

func TestOffsetMayFollowTheNameOfItsZone(t *testing.T) {
	for _, title := range []string{"Time zone: EST -5", "Timezone,Lima,-05", "Time zone: EST offset -5", "Times are in local offset -05:00"} {
		checkPoints(t, title+"|t,a|2024-01-31 07:00,1", Options{}, "a 0:1")
	}
	for _, title := range []string{"Time zone,,Temperature,-7", "Time zone,UTC,CT,-1"} {
		checkError(t, title+"|t,a|@0,1", Options{}, "--time-zone")
	}
}

func TestOtherOffsetsAndDurationsGiveNoTimes(t *testing.T) {
	checkError(t, "Time zone,UTC,Calibration offset,-3|t,a|@0,1", Options{}, "--time-zone")
	checkError(t, "Date,Duration,Start time,a|2024-01-31,00:00:05,12:00:00,1", Options{}, `the columns "Duration" and "Start time"`)
	checkError(t, "Time zone,UTC,CT offset,-3|t,a|@0,1", Options{}, "--time-zone")
	checkError(t, "Date,Interval,Start time,a|2024-01-31,00:00:05,12:00:00,1", Options{}, `the columns "Interval" and "Start time"`)
	for _, name := range []string{"Clock drift", "Time since start"} {
		checkPoints(t, "Date,"+name+",Time,a|2024-01-31,00:00:05,12:00:00,1", Options{}, "a 0:1")
	}
	checkPoints(t, "Time zone offset,-5|t,a|2024-01-31 07:00,1", Options{}, "a 0:1")
}

func TestColumnOfAMAndPMIsAppliedOrRefused(t *testing.T) {
	for _, text := range []string{
		"Date,Time,AM/PM,a|2024-01-31,11:00:00,AM,1|2024-01-31,12:00:00,PM,2|2024-01-31,1:00:00,PM,3",
		"t,,a|2024-01-31 11:00,am,1|2024-01-31 12:00,pm,2|2024-01-31 01:00,pm,3",
		"t,a,Meridiem|2024-01-31 11:00:00,1,a.m.|2024-01-31 12:00:00,2,p.m.|2024-01-31 01:00:00.0,3,p.m.",
		"t,AM_PM,a|2024-01-31 11:00:00,AM,1|2024-01-31 12:00:00,PM,2|2024-01-31 13:00:00,PM,3",
		"t,AM/PM,a|2024-01-31 11:00:00 AM,AM,1|2024-01-31 12:00:00 PM,PM,2|2024-01-31 01:00:00 PM,PM,3",
	} {
		checkPoints(t, text, Options{IsWide: true}, "a -3.6e+06:1 0:2 3.6e+06:3")
	}
	checkPoints(t, "t,PM,a|2024-01-31 01:00:00,PM,1", Options{}, "a 3.6e+06:1")
	checkError(t, "t,AM/PM,a|2024-01-31 01:00:00,PM,1|2024-01-31 02:00:00,,2", Options{}, "line 3")
	const shifts = "t,Shift,a|2024-01-31 11:00:00,PM,1"
	checkError(t, shifts, Options{}, `column "Shift" has only AM and PM`)
	checkPoints(t, shifts, Options{Exclude: []string{"Shift"}}, "a -3.6e+06:1")
	checkPoints(t, shifts, Options{KeyColumns: []string{"Shift"}}, "PM/a -3.6e+06:1")
	checkPoints(t, "t,Shift,a|2024-01-31T11:00:00Z,PM,1", Options{}, "a -3.6e+06:1")
}

func TestColumnOfZonesWithAnotherNameIsRefused(t *testing.T) {
	for _, name := range []string{"Offset", "Zone", ""} {
		for _, cell := range []string{"+13:00", "-03:30", "UTC-05:00", "GMT+8", "America/Chicago", "CEST"} {
			text := "t," + name + ",a|@0," + cell + ",1"
			checkError(t, text, Options{}, "can have the time zones")
			checkPoints(t, text, Options{Location: time.UTC}, "a 0:1")
			checkPoints(t, "Time (UTC),"+name+",a|@0,"+cell+",1", Options{}, "a 0:1")
		}
	}
	checkError(t, "t,Zone,a|@0,GMT,1|@1,BST,2", Options{IsWide: true}, "can have the time zones")
	for _, cell := range []string{"UTC", "+00:00", "North/Feeder", "-01:17", "Central"} {
		checkPoints(t, "t,Zone,a|@0,"+cell+",1", Options{}, "a 0:1")
	}
	checkPoints(t, "t,Code,a|@0,EST,1|@1,OK,2", Options{IsWide: true}, "a 0:1 1000:2")
}

func TestColumnOfAMAndPMChangesOnlyTimesOfATwelveHourClock(t *testing.T) {
	const shifts = "t,AM/PM,a|2024-01-31 12:00,AM,1|2024-01-31 13:00,PM,2"
	checkPoints(t, shifts, Options{Exclude: []string{"AM/PM"}}, "a 0:1 3.6e+06:2")
	checkPoints(t, shifts, Options{KeyColumns: []string{"AM/PM"}}, "AM/a 0:1 PM/a 3.6e+06:2")
	checkPoints(t, "Date,AM/PM,a|2024-01-31,AM,1|2024-01-31,PM,2", Options{KeyColumns: []string{"AM/PM"}}, "AM/a -4.32e+07:1 PM/a -4.32e+07:2")
	actual, err := readAll(expandFile("Date,AM/PM,a|2024-01-31,AM,1|2024-01-31,PM,2|2024-02-01,AM,3|2024-02-01,PM,4"), Options{})
	require.True(t, err != nil || strings.Contains(actual, "PM/a"), "actual=%q", actual)
	for _, text := range []string{shifts, "t,AM/PM,a|2024-01-31 01:00:00-05:00,PM,1", "t,AM/PM,a|2024-01-31 00:30:00,PM,1", "t,AM/PM,a|2024-01-31 1:00 AM,PM,1"} {
		checkError(t, text, Options{}, "contradicts")
	}
	checkError(t, "Time UTC,Local AM/PM,a|2024-01-31 01:00,PM,1", Options{}, "has only AM and PM")
}
