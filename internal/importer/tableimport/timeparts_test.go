package tableimport

import (
	"testing"
	"time"
)

func TestNumericTimeOfDayBesideADateIsRefused(t *testing.T) {
	for _, text := range []string{
		"Date,Hour,Minute,a|2024-01-31,13,30,1.5|2024-02-01,14,45,2.5",
		"Date,Hour,Minute,a|2024-01-31,0,30,1.5|2024-02-01,0,45,2.5",
		"Date,hour_ending,a|2024-01-31 00:00:00,24,1.5|2024-02-01 00:00:00,,2.5",
		"Day;Hr;Min;a|31.01.2024;13;30;1,5",
		"Date,Time,a|2024-01-31,1330,1.5",
	} {
		checkError(t, text, Options{}, "can have the time of day")
		checkError(t, text, Options{Location: time.FixedZone("", 8*3600)}, "pass --wide")
	}
	checkError(t, "Date,Site,Hour,a|2024-01-31,x,13,1", Options{KeyColumns: []string{"Site"}}, `rename it, or pass --exclude "Hour"`)

	const text = "Date,Hour,a|2024-01-31,13,1"
	checkPoints(t, text, Options{IsWide: true}, "Hour -4.32e+07:13 a -4.32e+07:1")
	checkPoints(t, text, Options{Exclude: []string{"Hour"}}, "a -4.32e+07:1")
	checkPoints(t, text, Options{KeyColumns: []string{"Hour"}}, "13/a -4.32e+07:1")
	for _, name := range []string{"Hours", "Peak hour", "HR", "Min"} {
		checkPoints(t, "Date,"+name+"|2024-01-31,13", Options{}, name+" -4.32e+07:13")
	}
	for _, cell := range []string{"0", "7.5", "25", "-1"} {
		checkPoints(t, "Date,Hour|2024-01-31,"+cell, Options{}, "Hour -4.32e+07:"+cell)
	}
	checkPoints(t, "Date,Hour|@0,12", Options{}, "Hour 0:12")
	checkPoints(t, "t,Hour|2024-01-31T00:00:00Z,13", Options{}, "Hour -4.32e+07:13")
	checkPoints(t, "Date,Time,Hour|2024-01-31,00:00,13", Options{}, "Hour -4.32e+07:13")
}

func TestFractionOfASecondWithoutAUnitIsRefused(t *testing.T) {
	for _, name := range []string{"FRACSEC", "Fraction of second", "frac_sec (us)", "Subseconds"} {
		text := "SOC," + name + ",a|1706702400,500000,1|1706702401,250000,2"
		checkError(t, text, Options{}, `--subsecond "`+name+`=FIRST..LAST"`)
		checkPoints(t, text, Options{Subsecond: &Subsecond{Column: name, Last: 999999}}, "a 500:1 1250:2")
		checkPoints(t, text, Options{Exclude: []string{name}}, "a 0:1 1000:2")
	}
	checkPoints(t, "t,FRACSEC|@0,500", Options{IsWide: true}, "FRACSEC 0:500")
	checkPoints(t, "t,FRACSEC|@0.5,500", Options{}, "FRACSEC 500:500")
	checkPoints(t, "t,FRACSEC,a|@0,0,1|@1,0,2", Options{}, "a 0:1 1000:2")
	checkPoints(t, "t,Fraction,FRACSEC errors|@0,35,2", Options{}, "Fraction 0:35 FRACSEC errors 0:2")
}
