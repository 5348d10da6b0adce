package io.xalog.records;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.xalog.client.Fields;
import io.xalog.v1.FieldOperation;

/** A {@link Fixed} field or a {@link Counter} of a table, with values of type V. */
public final class Field<V> {
    /** The head of a CBOR unsigned integer of 8 bytes. */
    private static final byte[] INTEGER_HEAD = {0x1b};

    final Table<?> table;
    final RowCodec.Component component;
    /** Its index among the table's fixed fields. */
    final int index;
    /** The bytes before the value: the name and INTEGER_HEAD. */
    final byte[] header;
    final int valueOffset;
    final FieldOperation headerCheck;

    Field(Table<?> table, RowCodec.Component component, int index, int headerOffset) {
        this.table = table;
        this.component = component;
        this.index = index;
        header = Bytes.concat(Cbor.encodeValue(component.name()), INTEGER_HEAD);
        valueOffset = headerOffset + header.length;
        headerCheck = Fields.check(headerOffset, header);
    }

    FieldOperation createCheck(V expectedValue) {
        return Fields.check(valueOffset, Longs.toByteArray(table.codec.convertFixedValue(component, expectedValue)));
    }

    /** TABLE.FIELD, as in {@link RecordConditionException#getName}. */
    public String getName() {
        return table.getName() + "." + component.name();
    }

    @Override
    public String toString() {
        return getName();
    }
}
