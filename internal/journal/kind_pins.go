package journal

// KindPins is the kind of the record that holds a record.PinList.
const KindPins Kind = 20
